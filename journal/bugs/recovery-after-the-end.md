# What was handed in after the mission's end lifted nothing

**Found by** a reading of the code.

**How it showed.** A window stayed Unknown for good, though its robot had since sent `recovered`.

**Cause.** A lift counts once it is sealed. The agent marked no window after the end, and a node refused such a marker.

**Fix.** The agent marks one more window whenever a `recovered` is unsealed after the end, if the cluster has granted version 6. A finalized node takes the marker. Folds and shards needed no change.

**Tests.** `ChangedMissionTest.aRecoveryIsSealedAlsoAfterTheMissionsEnd`, which was expected to fail, and `LiftedDoubtTest.soItDoesAfterTheMissionsEnd`. On three real nodes, with an agent that was started anew after the end,
the window turned Clear, and its proof was verified.

**Wrong guess.** The first real run stayed Unknown, as its robot said nothing after `recovered`. As within a mission, it must report until that window is over.

**Found in the fix** by an independent tester (a model). An agent that stopped between the `recovered` and its marker forgot that it owed one. After a restart it now takes any unmarked event for a recovery, which costs one marker
(`soIsOneJustBeforeTheAgentStops`, which failed before).

**Cost.** A finalized node also takes the markers of an agent that has yet to hear of an earlier end.
