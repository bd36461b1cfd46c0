# One marker with a wrong digest made all later verdicts unprovable

**Found by** an independent tester (a model).

**How it showed.** `prove` exited 2 with "do not match this marker".

**Cause.** As for [a revoked key](prove-after-revocation.md).

**Fix.** The same. Events that only the bad marker covers are held back until a good one does.

**Test.** `ProverTest.markersThatSealNothingAreLeftOut`.

**Cost.** None.
