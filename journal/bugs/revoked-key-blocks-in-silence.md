# An agent with a revoked key blocked everything in silence

**Found by** an independent tester (a model).

**How it showed.** Its `blocked` alert was resolved, and `status` had nobody to chase.

**Cause.** `Causes` had two sets, and `revoked_key` was in neither.

**Fix.** It is awaited. `Causes` is a switch with no default, so a new cause does not compile until it is placed.

**Test.** `PagingTest.aRevokedKeyBlocksLikeAnyOtherCause`.

**Cost.** None.
