# A change that was dated in the past left a `blocked` incident open for good

**Found by** an independent tester (a model), who gave an order again after a restore.

**How it showed.** Every window was settled, but `status` kept "1 blocked". The squad's later jams joined that incident, and paged
nobody.

**Cause.** The feed had carried Unknowns for windows that the change then took from the place. No record follows those, and only a
record ended a wait.

**Fix.** A wait ends with its place's span, or with the mission (`Blockages.endOutOfForce`). That is checked at each record, and every
30 s if none comes.

**Test.** `GroupingTest.nothingWaitsForWindowsThatAChangeHasTakenFromThePlace`, and the next test there for an earlier end.

**Cost.** None.
