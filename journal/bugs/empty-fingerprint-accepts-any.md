# `verify --fingerprint ''` checked no fingerprint

**Found by** an independent tester (a model).

**How it showed.** When `mission fingerprint` failed inside `$(...)`, `verify` exited 0 for any mission.

**Cause.** An empty value stood for an absent option.

**Fix.** An empty value exits 2.

**Test.** `OperatorTest.aProofHoldsOnlyWhileItIsWhole`.

**Cost.** None.
