# A whole region died, and the pager heard that all was well

Found by an independent tester (a model): `people/burnt_region_pages_nobody`.

**Cause.** Each region watched only its own nodes, and all regions' heartbeats looked alike.

**Fix.** `RegionWatch` has each region watch the next in the atlas, and those beyond it while it is away. That gives a critical `region` alert. Heartbeats name their sender.

**Test.** `RegionalPagingTest`, over every set of dead regions among five, and `RegionBoardTest`.

**Cost and options.** Both sides of a cut page each other, since neither can tell it from a death. Having all watch all would page one death once from each survivor.
