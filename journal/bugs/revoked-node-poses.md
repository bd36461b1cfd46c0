# A revoked node poses to an agent or a browser (K136)

**Found by** a reading of the code.

**How it shows.** An agent that reaches only that node takes its acknowledgements. A browser that is sent to it sees a valid certificate.

**Tried and undone.** The agent believed acknowledgements only while two nodes had welcomed it. `FailoverTest.aNodeForWhichNoOtherVouchesAcknowledgesNothing` then passed, and nine tests of honest clusters failed.
In four of them the spool filled and refused new events. An agent that reaches one honest node sees exactly what it sees of the revoked one, so this turns an ordinary radio fault into a loss.

**What holds instead.** The agent keeps its last 64 MiB of acknowledged events, and asks at each new link what the cluster has. So it sends them again once it reaches a true node, and its places are Unknown until then.
`RedeliveryTest.soItDoesOnceItReachesMoreThanANodeThatAcknowledgedAndKeptNothing` shows that.

A browser has nobody else to ask. Short-lived certificates need the CA's key on a running machine, and stop the cluster when renewal fails.

**The fix for agents (0.8.0).** Acknowledgements are believed as before, so nothing new is refused. But the copies of events that fewer than two nodes have shown in their Holdings may now fill the whole spool, where they
had 64 MiB whatever its size. A robot's agent asks all its nodes every five minutes, and sends again what any of them lacks. It asks two nodes, and not just one other than the one that acknowledged, so it need not store who acknowledged what.
A full spool drops the oldest copy. The poser can so hide what a jam of that length would have cost, but the loss is then the oldest events and not the newest.

`RevokedNodePosesTest` sends 74 MB through a poser with a spool of 128 MiB. With the default spool of 64 MiB the old copies already held as much, so the gain is for larger spools.

**Still open** for browsers, which have nobody else to ask. Short-lived certificates were not tried.
