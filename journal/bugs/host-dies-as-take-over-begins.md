# A host died as a take-over began, and the region never served

**Found by** an independent tester (a model): `suspects/host_dies_as_take_over_begins`.

**Cause.** The first stand-in awaits every host's image, and each Raft gate then awaits every member. The images were frozen, so the order could not be given again.

**Fix.** `take-over --accept-loss` can be given again, if the stand-ins have no quorum and a host gives no answer. It begins another epoch. The stand-ins that are left keep their names and data, and are stopped and fitted to it. The others are replaced by empty ones.

**Test.** `StandInHostsTest.aTakeOverWhoseHostDiesAsItBeginsIsGivenAgain` kills the first or the last host at several moments.

**Cost.** It waits for `cluster finalize`.

**Options.** Settling without the silent host after a while lets two stand-ins settle differently, and leaves the gates waiting. Planning again only before the first has settled covers milliseconds, and a start takes seconds.
Doing it with no order would give up a disk that is only restarting.
