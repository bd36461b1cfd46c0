# A route for a region that joined the roster later missed its nodes' death

**Found by** an independent tester (a model): `new_regions_route_misses_its_death`.

**How it showed.** It got no `region` alert, and heartbeats went on from a far region.

**Cause.** A slice that had never heard of the region took itself for its home.

**Fix.** Such a region is at home where its route was lent from.

**Test.** `RegionalPagingTest.aRegionThatOnlyItsHomeKnowsReliesOnThatHome`, which failed first.
