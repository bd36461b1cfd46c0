# A Clear that a retired agent's own `blind` contradicted named no events

**Found by** the simulation (`--changes 1`, seed 1820000218).

**How it showed.** An agent restarted after its retirement, and its `blind` proved that it had stayed in a cell. The Clear was marked, and no record said why.

**Cause.** Such a `blind` [breaks no limit](retired-idle-robot-convicted.md), so the shard waited for good for a breach to blame.

**Fix.** If none of the proof's agents has a breach and one has left, the Clear names the events itself, as for a late record.

**Test.** `ExplanationTest.oneThatARetiredAgentsOwnBlindProvesNamesItsEvents`. It was not run on real processes.

**Cost.** None.
