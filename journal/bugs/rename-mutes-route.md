# Renaming a rule or a region muted its route

**Found by** an independent tester (a model).

**How it showed.** Heartbeats went on, and the breach never came.

**Cause.** Names were checked only when the route was added.

**Fix.** When a name in a filter has left the mission, the route also takes the names that are newer than it, and the regions that the
agents went to (`Successors`).

**Test.** `PagingTest.aRouteFollowsItsRuleOrRegionToANewName`.

**Cost.** After a plain removal the route may get a later rule that it did not ask for. `alerts list` shows it.

**Options and wrong guesses.** Refusing the change would block a mission for the sake of a pager, and a warning pages nobody.
