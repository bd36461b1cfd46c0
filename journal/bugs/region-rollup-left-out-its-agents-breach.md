# A region's roll-up left out a breach by its own agent

**Found by** an independent tester (a model). A drone with no `range` trespassed at a place of another region. `verdicts --region` listed the Violation, while the roll-up and `status` said Clear.

**Cause.** Lists take each verdict that is at the region's places, or that rests on or awaits its agents. Roll-ups and counts took only the first kind.

| option | result |
|---|---|
| An agent with no bounds reaches every place, as it does where its region has its own nodes | Sound and short. But the default roster has no bounds, so `--region` would narrow nothing. It is also no help to a confined person, who has no right to those places. Not built |
| Roll up exactly the list's records | Built (`OutsidePlaces`). By itself it lets a roll-up go from Clear to Violation: the region's agent has a sealed piece at another's place, and the other piece is jammed |
| The shard says whose pieces an open window holds | It would close that exactly. It needs a new method in each type of rule, a new page format, and the archive for long lookbacks. Not built |
| Hold the roll-up Unknown while such a place is open and at risk, from the window in which an unbounded agent could have got there from its roster position | Built. That time is fixed, so no Clear turns Unknown later. Measuring back from the last fix would be tighter, but grows with the jam and so takes Clears back |

**Wrong guess.** I first counted the list's records in the status's own scan. That scan drops the events of old verdicts, so a breach left the counts as soon as it ended. Keeping them would slow the status of
every large fleet, so a narrowed status now scans once more, as the list does.

**The scope only grows.** A place left a region, with its past, when another region got a nearer agent. Now each roster position is compared only with those that were there before it (`NearestRegions`).
A seeded test of joins and moves found that my first version still lost places: it dated a region's first own place by the positions that remain, which shortened the time in which it had none and so held all.

**Tests.** `OutsidePlacesTest`, `RegionsTest`, and `RegionScopeTest` on real nodes, with and without regions.

**What remains.** A confined person may not learn that another region's place is undecided. Their roll-up can turn from Clear to Violation when their agent's piece is found there. So can anyone's, if that agent had
left its `range` or `area` in an earlier window, or if the place's lost evidence is recovered.
