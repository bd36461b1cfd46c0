# Reading across regions

## The problem

Any node must answer for the whole mission, with every place accounted for within 3 s of a region going silent. It holds only its own slice. A place's
records can come from two ledgers, and no reader may see a verdict go back. Nothing below was built twice; the options were weighed on paper.

## Decisions

| question | chosen | lost, and why |
|---|---|---|
| How to list the places of a region that is away | Keep its slice on disk, and run the ordinary code on it with every shard away | A list of names needs a second implementation of each route. The founding mission misses later places |
| When to refresh that copy | At each answer, and one region a second | Only when a reader asks: a place added before a cut, with no reader at this node, would be left out. All regions each time: a node's cost grows with their number |
| Whose proofs to show | One region's | Every region's that answers. That closes the moment in which the prover shows a Violation and the owner, a few milliseconds behind, does not. But a later cut of the prover takes the verdict back from third parties |
| Roll-ups and the status | Each region's own, added up, with proofs as a correction | Shipping every record to the gateway. Sending the proofs to the owner, which stops requests from sharing one scan |
| What a cursor remembers | Names of up to eight proofs, then a span for each owner | Hashes: a collision would withhold another place's Clear |
| How a note reaches the other pager | The region that still pages asks | Pushing it: the owner's incident may not exist until days later |
| Where a feed from now starts in a region that is away | Its last known position, saved each minute | A time, for which that region would read its whole ledger |

## Measured

Four regions on three shared cores, one of them stopped. Each of nine reading routes took 1.52 to 1.58 s, on every request. `AwayRegions` now remembers the
failure, and later requests wait 0.3 s for a shared probe. Three feeds followed a take-over with no verdict going back. The cursor had 83 characters for four
regions.

The worst case for readers is a fleet that is wholly silent. These are seconds, the least and most of three requests, after ten minutes of silence. Three nodes shared three
cores of a busy machine, and the old and new builds ran once each, not alternately.

| route | 6,000 agents, before | after | 60,000 agents, before | after |
|---|---|---|---|---|
| `overview` | 3.1 to 4.6 | 0.6 to 1.7 | 13.8 to 16.1 | 3.4 to 10.7 |
| `status` | 3.3 to 5.4 | 0.7 to 2.1 | 11.6 to 14.8 | 3.0 to 7.0 |
| `attention` | 1.7 to 2.7 | 0.4 to 1.3 | 13.8 to 15.0 | 2.0 to 5.1 |
| `metrics/mission` | 1.6 to 3.1 | 0.3 to 0.9 | failed at 9 | 3.5 to 4.5 |
| `agent` | 1.5 to 4.0 | 0.3 | over 20 | 2.8 to 4.3 |
| `agents`, one page | 0.2 to 0.3 | 0.1 to 0.2 | 1.7 to 7.5 | 1.0 to 1.8 |

I guessed that the cost was in the roll and the history. Taking both out changed nothing that could be measured at 6,000 agents, on so young a mission. Timed by itself,
a page of the scan spent 9 to 112 ms of CPU on 60,000 agents, and 1.3 to 2.2 s on the blockers of 1,320 places: each silent agent was measured against every place within
its speed's reach, whatever its `range`. `Reach.boxWithinRange` made that 0.06 s, and is nearly all of the gain. An `area` is not yet used in that way. The status still lists every
blocker, which is 19 MB at 60,000. The map was 9.9 MB there, and a page of 1,000 entries is 0.3 MB.

## Wrong guesses

- A breach at a foreign place never ended, since no Clear of that place is in the region's own ledger.
- A region's roll-up took in any Violation that awaited one of its agents. It would have turned Clear once that agent was sealed.
- The client's feed left out `region`, and only a run on real processes showed it.

## What remains

- A roll-up takes no cursor.
