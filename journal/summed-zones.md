# Zones that regions sum up

**The problem.** One zone over all regions made every agent a guest of its owner: a row each, an entry each window, a total for each squad and second, and the owner's fence for every enrolment.
[The manual](../docs/internals/borders.md#summed-zones) has the result. The options were weighed on paper.

| question | chosen | lost, and why |
|---|---|---|
| Who stands in a record | One delegate for each region, as a guest that never serves. Feeds, ledgers and clients need no new format | Rows on demand: with 2% jammed, all agents are soon named once. Names in place of numbers: every reader would pay for the fleet |
| Which zones | Those that would make over 10,000 guests | All that span regions: small fleets would lose the names of blockers and the signed proof, and gain nothing |
| The outline | The proxy's own settled records. They already hold reach, losses, lifts and stolen keys | The region's least sealed time: one silent robot far outside the zone would block it. Passing each doubt on under one name: one agent's `recovered` would lift another's blind |
| The proof | The delegate's events are seconds. Evidence only grows, so any later list of them proves at least the total | Storing each region's list: a round trip and a commit there for each Violation, and none during a cut |

## Wrong guesses

- That a proxy judges only by its own agents. It took its guests' doubts too, which nobody saw while it showed only Violations. The owner then got its own robot's blind back as the region's.
- That sums could be taken once an entry is decided. A backlog's totals go to the archive within that entry, so they are summed as they are merged, and again with each recall.

## What it costs

An emission with no fix is not narrowed by the agent's next fix, so at a summed zone's edge a window can be too close to call where it otherwise would be Clear.
