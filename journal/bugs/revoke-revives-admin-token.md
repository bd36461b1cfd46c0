# `cluster revoke` brought back an admin token that was replaced while it waited

**Found by** an independent tester (a model), attacking the fix of K29.

**Cause.** The command's second order, 15 s later, named the admin token that it had made before the wait.

**Fix.** It names the one that the folder holds by then.

**Test.** `StolenNodeTest.aRevocationBringsBackNoTokenThatWasReplacedWhileItWaited`, seen to fail.

**Cost.** None.
