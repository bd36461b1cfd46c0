# A change could split a region by the form of its accents

**Found by** an independent tester (a model), as a lead from reading.

**How it showed.** A roster that spelled `ü` with a combining accent was applied to a mission that had it composed. Agents that joined or moved
got a second region and squad that looked the same. A filter or an alert route for that region matches only one of the two. It was shown in a unit test, not on a cluster.

**Cause.** `RosterChanges` kept an agent's own earlier spelling, but did not look at the other agents'.

**Fix.** A stated squad or region takes the form that the mission already has. A mission that has both forms keeps them.

**Test.** `UnicodeNamesTest.anAddedOrMovedAgentJoinsTheSquadAndRegionInTheirOtherForm`.

**Cost.** None.
