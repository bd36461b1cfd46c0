# Blinds that 0.4.0 had joined outlasted `agent lose`

**Found by** a reading of the code, and then shown on a scripted shard.

**How it showed.** A shard of 0.4.0 joined two blinds of one agent, of which one lasted a day. After the upgrade the agent was declared lost, with a last fix unsealed. Its places stayed `lost` for the whole day.

**Cause.** Only a blind that began before the end of service [is cut there](blind-outlives-its-agent.md), and 0.4.0 did not keep when joined ones began. The shard guessed from the agent's coverage
at the time of the order, and gave up if anything was unsealed.

**Fix.** At the upgrade each such span gets the latest time at which its doubts can have begun: the agent's last marker if that seals them, and otherwise the upgrade.
The blinds of agents that had already left are cut then too.

**Test.** `JoinedDoubtTest.soDoThoseThatAnEarlierReleaseJoined`, seen to fail, and the case after it. It was not run on real processes.

**Cost.** None. If an end of service is dated before that time, joined blinds stay whole, since one may have begun after it.
