# Retention erased a stray's late pieces in a cut

An independent tester (a model) found it, with `borders/retention_erases_strays_breach`.

**Cause.** Only the owners of places in the slice hold evidence back. A timely piece abroad stays because a breach of limits names it, but none names a late record.

**Fix.** A late record stays for good if its piece lies outside the agent's bound, or names a site that the slice lacks (`Truncator`).

**Test.** `TruncatorTest`.

**Cost and options.** One window of that agent's log for each. To ask all regions instead would let one that is away stop expiry everywhere.
