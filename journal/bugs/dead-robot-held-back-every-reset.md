# One dead robot kept all of a take-over's stale alerts firing

**Found by** an independent tester (a model), on real processes. It came with [another fix](take-over-ends-running-breach.md).

**How it showed.** North paged that a node and a region were away, and burnt. One of its robots was dead. The stand-ins never ended those two alerts.

**Cause.** Every forgotten alert waited while the lost time was `blocked`, also those on which no robot's evidence bears.

**Fix.** After 30 s the alerts about the monitor itself end all the same. Alertmanager gets their ends, and a webhook a `partial_reset`. The pause, which was written twice, is now `ResetPause`.

**Options.** A `reset` with a list of kinds would make a webhook of 0.6.0's manual close running breaches. Ending each alert by name needs its number, which was lost with it.

**Tests.** `RegionalPagingTest.noResetComesWhileTheLostTimeAwaitsAnAgent` and `AlertSenderTest.aSilentAgentKeepsOnlyTheForgottenAlertsThatItCouldBearOn`. The second first failed for another reason, as it did not outlast the route's hold. It was seen to fail again with the fix taken out.

**What stays.** A forgotten incident's alert fires until the robot is heard or declared lost. Its evidence could show that the breach goes on.
