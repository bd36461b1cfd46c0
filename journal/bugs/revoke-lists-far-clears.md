# `key revoke` listed far Clears for an agent that had left

**Found by** an independent tester (a model).

**How it showed.** For a lost or retired agent the command listed every Clear since the theft, also those beyond its reach or long after its end, which the cluster does not mark.

**Cause.** `DependentClears` asks which agents a Clear waits for, and nobody waits for one that has left. So it listed them all.

**Fix.** It asks the same of the mission without that end of service, up to the last window in which a piece from before the end could show. For a log that had ended by the theft, it lists the marked Clears.

**Test.** `KeyChangesTest.aClearDoesNotRestOnAFarAgentThatHasLeft` and `itRestsOnANearOneOnlyUntilThatHasLeft`, seen to fail. On three real nodes, the list for a retired agent equalled the marked Clears.

**Cost.** None.
