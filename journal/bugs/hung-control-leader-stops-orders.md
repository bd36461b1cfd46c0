# A hung disk on the control group's leader stopped all orders

**Found by** an independent tester (a model).

**How it showed.** With the leader's syncs hanging, healthy nodes answered 503 for incidents and the audit log, no order committed, and a
failed `mission apply` left its fence, which held all Violations.

**Cause.** `Control.learn` synced the node's own copy of the configuration on the worker that also takes proposals and answers
confirmations. The Raft member has its own thread, and kept the lead.

**Fix.** The copy is written on a worker of its own, and nothing waits for it. That is safe because a node confirms its configuration at
every start, and already treats a missing or old copy as ordinary.

**Test.** `ControlTest.ordersCommitAndReachEveryNodeWhileTheLeadersDiskHangs`.

**Cost.** One more thread.
