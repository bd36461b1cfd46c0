# A cut-off region guessed what a site's name meant

**Found by** `RegionsAsOneTest`, at seeds 1046 and 2062 of its first, narrower draw. Reading the cause showed the second way.

**How it showed.** A region was cut off before it had heard the outcome of a neighbour's order or plan, and its robot then named that site.

| the site was | wrong answer |
|---|---|
| removed | A false Clear at the site beside it, for which the collect should have counted |
| added | A false Violation at the site beside it. For a planned site, any cut over the plan's time was enough |
| moved out of range | No `limits` Violation |

**Cause.** Copies of places are safe whether or not an order comes true. Names were not: the region read them as it last knew them, sealed the collect, and never read it again.

**Fix.** A slice notes each site on which an intent and the settled statement differ (`AwaitedSites`). A collect that names one counts nowhere, and stands in the log like a gap, until the outcome is
heard (`NamingCollects`). Only that robot blocks, and its later events still prove Violations. It waits for `cluster finalize`.

| other option | why it was not built |
|---|---|
| Make the collect a near fact for the sites in range | Nothing lifts that, so an abandoned order or a new permit would leave Unknowns for good |
| Block all sites beside an awaited one | It costs Clears though nobody names it, and misses the `limits` Violation |

**What stays.** A region is not told beforehand of a site that none of its robots can reach. If one names such a site in a cut, the region has the same history whether or not it was removed, and must show
the breach of `sensor_range` within 5 s in one of them.

**Tests.** `RegionsAsOneTest`: `aCollectForASiteThatIsRemovedInACutCountsForTheSiteBesideIt` and `oneForASiteThatIsAddedInACutDoesNot`. All four cases fail without the fix.
