# A confined admin's route went deaf when its region was renamed

**Found by** an independent tester (a model): `renamed_regions_route_goes_deaf`. Confining such routes had caused it.

**How it showed.** The route paged no `limits` incident of its own robots.

**Cause.** It kept to the name in its giver's grant.

**Fix.** It follows a dissolved region to one that began with that region's agents alone. It still follows no merger, which would show another's incidents.

**Test.** `RegionalPagingTest.aConfinedAdminsRouteFollowsItsRegionToANewName`.
