# A collect that named a site which had been removed in a cut counted for nothing

**Found by** `RegionsAsOneTest`, at seed 1046: one of the 60 seeds from 1000.

**How it showed.** A window was Clear in the regional cluster, and a Violation in the plain one. The next three were marked.

**Cause.** A cut-off region reads a site's name as it last knew it, though it holds the plan that removes the site. It seems to read only one lookback again once it hears; that is inferred from the marks.

**Fix.** None yet. Such a collect could be doubt for the sites in range from the plan's time, until the region hears whether the plan came.

**Test.** `RegionsAsOneTest.aCollectForASiteThatAPlanRemovesInACutCountsForTheSiteBesideIt`, which is expected to fail.
