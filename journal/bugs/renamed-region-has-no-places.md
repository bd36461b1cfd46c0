# A renamed region had none of its places

**Found by** an independent tester (a model).

**How it showed.** North became upland in the roster. For an admin of upland, `status` read CLEAR over a breach at north's zone, and her route got no page.
Changing the place's `region` was refused in the same order, and passed over in a later one. A confined route did not follow a renaming that also added a robot.

**Cause.** A place keeps the name of its first region. A change of the mission compared only what is judged, and only new agents gave a new region a home.

**Fix.** `Heirs`: a region that no row names lives on in those to which its last agents went. Owners and pages go by that. An edit of only a place's `region` gets a note on how to move it.
Counting it as a change in `RuleChanges` passed a unit test and did nothing on a cluster, since no item's digest covers the region.
Rewriting the places at the renaming would have had each read its lookback again, and would not mend a cluster that was renamed before.

A second tester found a leak in it: a region that had once lent a robot gave that borrower its places when its last robot retired. A move now counts only if it left the region empty.
The check of orders also went by a mission with no history, and so refused the heir. And after a merger across homes, `status --region` left out the inherited places.

An order for a merged robot needed `--region`. That ended with [the fix for namesakes](namesake-agents.md), as its script then showed.

**Test.** `RenamedRegionTest`, `RegionalPagingTest.aConfinedAdminsRouteFollowsItsRegionToANewName`.
