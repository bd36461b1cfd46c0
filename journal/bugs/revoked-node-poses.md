# A revoked node poses to an agent or a browser (K136, open)

**Found by** a reading of the code.

**How it shows.** An agent that reaches only that node takes its acknowledgements. A browser that is sent to it sees a valid certificate.

**Tried and undone.** The agent believed acknowledgements only while two nodes had welcomed it. `FailoverTest.aNodeForWhichNoOtherVouchesAcknowledgesNothing` then passed, and nine tests of honest clusters failed.
In four of them the spool filled and refused new events. An agent that reaches one honest node sees exactly what it sees of the revoked one, so this turns an ordinary radio fault into a loss.

**What holds instead.** The agent keeps its last 64 MiB of acknowledged events, and asks at each new link what the cluster has. So it sends them again once it reaches a true node, and its places are Unknown until then.
`RedeliveryTest.soItDoesOnceItReachesMoreThanANodeThatAcknowledgedAndKeptNothing` shows that.

A browser has nobody else to ask. Short-lived certificates need the CA's key on a running machine, and stop the cluster when renewal fails.

**Why it is open.** One failed attempt shows no impossibility. Not tried: keeping what only one node has acknowledged for as long as the spool has room, and short-lived certificates for browsers.
