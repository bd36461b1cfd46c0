# A node with no uplink skipped pages of another region's answers

**Found by** an independent tester (a model): `detour_drops_pages_of_feed`, `detour_cuts_holes_in_answers`. The detours had caused it.

**How it showed.** A reader of the feed missed Violations for good.

**Cause.** Two carriers bring one call, and the callee told calls apart by the node that brought them. "Next piece" ran twice, and one piece was dropped. `RegionCalls` had always said that a service may get a request twice.

**Fix.** Each piece has a number of its own, so a repeat cannot use up another. A callee also takes the copies that any nodes of a region bring for one call.

**Test.** `FarDeskTest` and `RegionCallsTest.aCallThatTwoNodesCarryIsServedOnce`, which both failed first.

**Options.** The numbers alone make it safe, but the copy's failure could overtake the answer and end the reading.
