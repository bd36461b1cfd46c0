# Twelve regions for 0.8.0

[Scale](scale.md) left 60,000 agents in twelve regions with right verdicts, but late ones: a local p99 of 1.6 s, and Violations up to 117 s late after a take-over.
This page has the runs on the redesigned path.

## The questions for separate machines

One machine of 32 cores cannot answer these. It has no room for 36 nodes, its agents share their cores and disk with the nodes, and it cannot lose power.

1. Do the busiest region (15,000 agents) and its partner (4,100), each on three machines of four cores, keep every promise through a power loss and a take-over?
   Six nodes, four load machines and a reader answer that.
2. If so: do all twelve regions, for five minutes and with three new seeds, through a destroyed machine, a region that is cut off, and a destroyed region?
   That takes 36 nodes, twelve load machines, and two readers, so that one judges while the next run plays.

## The judge

It needed 30 minutes for five. The plan was to judge each region in a process of its own, but the zone that covers all regions needs every log, and a profile showed that nearly all the cost was avoidable in one process.
So regions are kept apart by range: each place asks only about the agents that can reach it (`AgentsInRange`), and places are judged in parallel as before.

`regions` with 24,000 agents for 120 s, against a made-up feed, on nine cores of a busy machine:

| change | its share of the samples before |
|---|---|
| A log's places are looked up once for each 100 m, and not for each fix | 62% of all |
| A zone's spans are joined by both ends. Two lengths for one start had kept a span for each emission, and one thread sorted them | 31% of the places' judging |
| A place asks only about agents in range, for blockers and for lost fixes | about 25% of the places' judging |
| A window that carries on a breach is weighed once, and not twice | not timed |

The first three took the whole from 148 s to 46, and from 850 CPU-seconds to 320.
**It is as strict.** The made-up feed has 32,763 wrong or late records of four kinds. Both judges found the same number of each kind, and the same 7,409 waits.
`JudgingRegionsTest` plants early Clears for a jammed agent, a jammed guest and an agent that has left its range, and a false Clear and a false Violation at a border.
The judge also became stricter: while a region is lost, the other regions' own Violations must now come within 5 s.

## On one machine

| commit | load, seed | result |
|---|---|---|
| `8b260d826` | `two-regions`, 120 s, region 2 lost at 60 s and taken over at 70, 8402. Quiet, four cores a node | Passed. It served again 3.2 s after the order, and the Violations that had waited came 6 s later. The generator was 647 ms late at p99 |
| `8b260d826` | `busiest-region`, 90 s, a kill, 8401. Quiet | **No result** in 420 s |
| `a30fa7c56` | the same; the host took 21% | **No result** in 300 s. Ninety seconds after the load, two nodes still used 3.0 and 2.3 cores |
| `8e9e7752a` | the same load at 1 event a second, all on nine busy cores | **Failed:** overloaded from the start, and a second reader never got region 1's feed |
| `98a85ffc9` | 11,000 agents at 1 a second, no fault, on the same cores | Passed |
| `98a85ffc9` | 13,000 at 2 a second, with a kill, profiled | **Failed,** overloaded, with the same stalled feed |

We first suspected the judge, then the heap. The profile showed a reader that was behind. After a fault, thousands of short lists of blockers are stored against one base that names most of the fleet, and each parsed that base again.
A page took seconds, so the reader took the member for stale and asked the next, until all three were at it and their collectors never rested. A base is now read once for a page: 1,000 such records make under 100 MB of garbage, where they made 1.8 GB.
Plain clusters had the same fault. The other cost was a border's: each place measured every guest's bound (`FoldedPlaces`).
