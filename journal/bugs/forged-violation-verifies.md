# A Violation that never happened verified

**Found by** an independent tester (a model).

**How it showed.** A `base` line with its last event moved into a cell proved a Violation, with no key, under the true fingerprint.

**Cause.** Once any claim was a Clear, the unsigned events of a base counted for every claim.

**Fix.** Violations and Clears are judged apart (`Retrial`). For a Violation only the marker of a base counts. See [signed
bases](../signed-bases.md).

**Test.** `ProofForgeryTest`, which alters real proofs at random. It failed at seed 16 with this forgery.

**Cost.** A period with both answers is folded twice, and holds the kept windows before each base.
