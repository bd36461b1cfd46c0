# Blinds that 0.4.0 had joined outlasted `agent lose`

**Found by** a reading of the code, and by an independent tester (a model) on real nodes.

**How it showed.** A shard of 0.4.0 joined two blinds of one agent, of which one lasted a day. After the upgrade the agent was declared lost, with a last fix unsealed. Its places stayed `lost` for the whole day.

**Cause.** Only a blind that began before the end of service [is cut there](blind-outlives-its-agent.md), and 0.4.0 did not keep when joined ones began. The shard guessed from the agent's coverage
at the time of the order, and gave up if anything was unsealed.

**Fix.** At the upgrade each such span gets the latest time at which its doubts can have begun: the upgrade if they are unsealed, and otherwise the agent's last fix.
The blinds of agents that had already left are cut then too.

**Test.** `JoinedDoubtTest.soDoThoseThatAnEarlierReleaseJoined` and `andIfItsEndIsDatedBeforeItsLastMarker`, seen to fail. The tester's script passes on three real nodes.

**Cost.** Such a blind ends with the service even if it began later, with no fix after the end. The Clears then rest on the operator's word, as they do when that blind comes after them.
If the agent has a fix after the end, the span stays whole.

**Wrong guess.** The first fix went by the agent's last marker. The tester dated the loss before that.
