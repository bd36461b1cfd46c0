# A take-over in a cut ended the alert of a breach that went on

**Found by** an independent tester (a model), with a real Alertmanager.

**How it showed.** North paged a breach behind a cut, and south took north over. Thirty seconds after `resume` the stand-ins ended that alert, though they had heard none of north's robots.

**Cause.** Forgotten alerts were ended after a fixed pause, which was a guess at how long agents take to send their events again.

**Fix.** The pause begins only when no `blocked` incident of the lost time is open. A stale alert so lasts until its squad is heard or declared lost, as the page about that squad does.

**Test.** `RegionalPagingTest.noResetComesWhileTheLostTimeAwaitsAnAgent`.
