# A restore within a minute of an old node's refusal was never redelivered

**Found by** an independent tester (a model), in 2 of 3 runs.

**How it showed.** An agent was upgraded before its nodes, which refused its question about lost events. They were upgraded and restored
within the minute. Fourteen acknowledged events stayed lacking until the agent restarted.

**Cause.** For a minute after a refusal a new link started no question, and nothing started one afterwards.

**Fix.** Only a link that opens within 5 s of the refusal is passed over, and its question is then asked a minute later.

**Test.** `RedeliveryTest.aRestoreSoonAfterAnOldNodesRefusalIsRepairedWithNoNewLink`.

**Cost.** While its nodes are of 0.4.0, an upgraded agent loses one link a minute.

**Tried.** The timer alone, with the whole minute's pause. Each refusal then began a new pause, so any restore waited up to a minute, and the earlier test failed.
