# A confined admin's route got the breaches of a region that her nodes came to host

**Found by** an independent tester (a model): `people/own_route_gets_others_breach`.

**Cause.** Her rights were checked only when she gave the order. Routes then err wide: to a place's home, to all that could have emitted, to a region's successors, and for every contradiction.

**Fix.** The route keeps its giver's regions, and carries only incidents that she could list. `GiversSight` works that out from the present mission.

**Options.** Leaving the home out of every breach's audience would let a new region's breach page nobody, and closes only one of the four ways.

**Test.** `RegionalPagingTest.aConfinedAdminsRouteGetsNothingOfARegionThatItsNodesOnlyHost`, which failed first.

**Cost.** It waits for `cluster finalize`. An earlier route does not say who gave it, and must be added again.
