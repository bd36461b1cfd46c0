# A robot was refused for good after an added region was taken over

**Found by** trying it by hand, with a robot that was away during both.

**Cause.** The take-over's configuration left out the region's descent, by which it knows an agent that still names the old nodes.

**Fix.** `TakeOverPlan` keeps it.

**Test.** `AddedRegionTest.aRobotThatWasAwayThroughoutFindsTheRegionAfterItsTakeOver`.
