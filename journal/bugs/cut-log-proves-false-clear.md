# A log that was cut short proved a Clear of a broken window

**Found by** an independent tester (a model).

**How it showed.** An agent said `off` for an hour, came back after ten seconds and broke a budget. A real proof of an earlier Clear,
with two times changed in its header, verified for the broken window. No key was needed.

**Cause.** Nothing shows that a log has no more events. A cut hides a late record or a breach of limits in the same way.

**Fix.** A node signs which windows are Clear, under the fingerprint (`StandingClears`, `/v1/clears`). See [signed
Clears](../signed-clears.md).

**Test.** `ProofForgeryTest.noCutOrSkipHidesAReturnOrALateRecord` cuts and skips logs with offs, early returns and late records. Without
the node's word it fails at its first seed. `ProverTest.aClearNeedsTheWordOfAWitnessForThatMissionPlaceAndWindow`.

**Cost.** One more request for each proof, one new fingerprint, and earlier proofs of Clears must be made again.
