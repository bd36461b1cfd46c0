# A region's roll-up left out a breach by its own agent

**Found by** an independent tester (a model). A drone with no `range` trespassed at a place of another region. `verdicts --region` listed the Violation, while the roll-up and `status` said Clear.

**Cause.** Lists take each verdict that is at the region's places, or that rests on or awaits its agents. Roll-ups and counts took only the first kind.

| option | result |
|---|---|
| An agent with no bounds reaches every place, as it does where its region has its own nodes | Sound and short. But the default roster has no bounds, so `--region` would narrow nothing. It is also no help to a confined person, who has no right to those places. Not built |
| Roll up exactly the list's records | Built (`OutsidePlaces`). By itself it lets a roll-up go from Clear to Violation: the region's agent has a sealed piece at another's place, and the other piece is jammed |
| The shard says whose pieces an open window holds | It would close that exactly. It needs a new method in each type of rule, a new page format, and the archive for long lookbacks. Not built |
| Hold the roll-up Unknown while such a place is open and at risk, from the window in which an unbounded agent could have got there from its roster position | Built, and widened below. That time is fixed, so no Clear turns Unknown later. Measuring back from the last fix would be tighter, but grows with the jam and so takes Clears back |

**Wrong guess.** I first counted the list's records in the status's own scan. That scan drops the events of old verdicts, so a breach left the counts as soon as it ended. Keeping them would slow the status of
every large fleet, so a narrowed status now scans once more, as the list does.

**The scope only grows.** A place left a region, with its past, when another region got a nearer agent. Now each roster position is compared only with those that were there before it (`NearestRegions`).
A seeded test of joins and moves found that my first version still lost places: it dated a region's first own place by the positions that remain, which shortened the time in which it had none and so held all.

**Tests.** `OutsidePlacesTest`, `RegionsTest`, and `RegionScopeTest` on real nodes, with and without regions.

## A Clear still turned into a Violation

The first fix left this as a limit. An independent tester (a model) staged it on real nodes, with a reader that asked for the roll-ups three times a second. Promise 3 holds for roll-ups, so each case is a wrong answer.

| how a Clear changed | fix |
|---|---|
| The reader was confined, so nothing held its roll-up back | It is held too. It gets an Unknown that names nothing, and is always `at_risk`. The status counts a held window once, not once for each place, and so does its "Now", which would otherwise call the same window Clear |
| The other place's lost evidence was recovered | Every Unknown holds, whether open, lost or not at risk. Its end cannot be told from a timely Violation afterwards, so it could not be marked instead |
| The agent had strayed in an earlier window | Nothing can foresee that. The Violation is marked `contradicted` wherever the roster says that no agent of the region could have been there |
| A neighbour's breach was followed by the region's own, and the scan joined both into one run | Runs are not joined if they name different regions' agents. The decider joins open ones itself, so an open Violation holds as well |
| An order gave an agent a higher speed, or stood it down, which moved its earliest arrival into the past | Each roster row counts only for its own time and the rule's `within` (`PossiblePieces`) |
| A place joined the region's with its whole past, by a change of the roster or because an agent strayed there | Its Violations from before then are marked `contradicted` (`Focus.heldSinceMs`). Leaving them out would make the roll-up read better than the list again |

**The cost.** A region with an unbounded agent is Unknown in each window in which a place within that agent's reach is, for good if the evidence is lost. A confined person learns that one fact. A `range` or `area` avoids both.

## An agent took its past to another region

A verdict at an outside place went to the region that its agent is in now. So a move turned the old region's past Violation into Clear, and the new one's Clear into Violation. It was found by reading, and unit tests showed it.

An agent now counts for the region that it was in during each window, as it did for `limits`. That holds for lists too, which must cover what roll-ups do. A record that spans the move is cut there, and runs are not joined across it.
The window decides, and not the time of the piece: a piece from before the move can still hold the new region's later windows, for the rule's `within`.
A confined person keeps what they could read before the move, and gets none of the past of an agent that joins them.

## A stray's Violation left the roll-up with its shard

An unreadable outside place counted only in the windows in which the agents' limits allowed a piece there. A stray's Violation lies in the others, so the rule read Clear while that shard was away. It was found by reading, and a unit test showed it.

Now every unreadable window of an outside place counts, and so does one that a take-over has made unavailable. The status counts each such window once, so that a confined person does not learn the number of places.
The cost is that a region's roll-up of a rule needs every shard that has a place of that rule. Asking the agents' `limits` whether any has strayed would be tighter, but those records can be on the absent shard too.

This holds only on the nodes where the region's agents are at home. The same code answers for a neighbour that is away, whose places are not foreign in its own slice, and a region that is cut off must go on.

## A place joined with an Unknown in its past

That window's roll-up went from Clear to Unknown with no mark. One run on real nodes saw it after a stray, until the neighbour's jam ended, and a unit test showed it.

| option | result |
|---|---|
| Leave the Unknown out | The roll-up would read better than the list. And `Focus.heldSinceMs` errs late, so it could be Clear while the region's own place is Unknown. Not built |
| Give it evidence `lost`, as a Clear in question has | The evidence may only be late, and `incomplete` from any other region hides that mark when roll-ups are merged. Not built |
| Mark it `contradicted`, as the place's earlier Violations are | Built. It is marked only where no agent could reach the place and every other place is Clear, since the roll-up was not Clear otherwise |

The mark goes when the place is decided Clear. Each region's nodes see only their own places, so with several the mark may also be set on a window that another region's Unknown had kept from being Clear.
