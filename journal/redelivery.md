# A restored cluster gets its events back from the agents

A log with a gap never seals, since each digest covers all before it.

| option | verdict |
|---|---|
| seal across the gap from a later marker's digest, as from a base | the events stay lost, with their Violations, and three replicas must agree that the gap is for good |
| the agent fills the lost numbers with a `blind` | a second account, if a surviving node comes late with the first |
| enrol the agent again by itself | an order that no operator gave, and the events stay lost |
| **the agent keeps what was acknowledged, and sends it again** | chosen. The same content counts once, so a wrong idea of what is lost costs only bytes |

The agent asks, because a node cannot see that the end of a log is missing. It asks only where the placement's version shows a
[restore](restore.md). So the protocol keeps its version, and a cluster that was never restored sees no change. The price is that two lost disks without
a restore are not made good in this way.

Agents now [ask at every change of link](bugs/site-restore-no-redelivery.md), which makes good two lost disks too.
