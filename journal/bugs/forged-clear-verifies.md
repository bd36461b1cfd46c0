# A Clear of a broken window verified

**Found by** an independent tester (a model).

**How it showed.** A `base` whose last event was an `off` until next week proved any later Clear, on a cluster with no retention.

**Cause.** Nobody had signed the events of a base.

**Fix.** A Clear rests only on a base that a node has signed, and the fingerprint says which nodes may. See [signed
bases](../signed-bases.md).

**Test.** `ProofForgeryTest`; `ProverTest.aClearRestsOnlyOnABaseThatAWitnessHasSigned`.

**Cost.** Proof version 3 and one new fingerprint. Older proofs of Clears must be made again.
