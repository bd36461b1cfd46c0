# One order stopped a shard's verdicts while its leader's disk hung

**Found by** an independent tester (a model).

**How it showed.** After an `agent retire`, no Violation came for as long as the disk hung: 30 of 30 were late, by up to 37 s.

**Cause.** The shard's leader moves the shard to a new revision from its own node's configuration, which [waited for the
disk](hung-control-leader-stops-orders.md). It dropped the reports of the squads that had the new mission.

**Fix.** The same: a node follows a revision before its copy is synced.

**Test.** `ControlTest.ordersCommitAndReachEveryNodeWhileTheLeadersDiskHangs` holds that the hung node follows each revision.

**Cost.** None beyond that.
