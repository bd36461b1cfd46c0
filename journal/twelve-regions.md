# Twelve regions for 0.8.0

[Scale](scale.md) left 60,000 agents in twelve regions with right verdicts, but late ones: a local p99 of 1.6 s, and Violations up to 117 s late after a take-over.
This page has the runs on the redesigned path. **Twelve regions were not run again:** the smaller question that comes first was not answered well enough, and then too late.

## The questions for separate machines

One machine of 32 cores cannot answer these. It has no room for 36 nodes, its agents share their cores and disk with the nodes, and it cannot lose power.

1. Do the busiest region (15,000 agents) and its partner (4,100), each on three machines of four cores, keep every promise through a power loss and a take-over?
   Six nodes, four load machines and a reader answer that.
2. If so: do all twelve regions, for five minutes and with three new seeds, through a destroyed machine, a region that is cut off, and a destroyed region?
   That takes 36 nodes, twelve load machines, and two readers, so that one judges while the next run plays.

## The judge

It needed 30 minutes for five. **It has not been timed again at 60,000 agents.** On eight cores, 19,100 agents for 150 s took about 110 s, of which the report spent 20 or more on finding the borders.

The plan was to judge each region in a process of its own, but the zone that covers all regions needs every log, and a profile showed that nearly all the cost was avoidable in one process.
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
| `bcfbdffb0` | `busiest-region`, no fault. Quiet | **No result:** 2,000 collections in 240 s |
| `8fe72fefa`, with the fix below | 11,000 at 2 a second, with a kill, on nine busy cores | **Failed:** 7 late after the node's return. The feed no longer stalled |
| `fd81c882c`, the same | `busiest-region`, 75 s, a kill, 8401. Quiet | Passed, but the p99 was 1,126 ms, and the worst after the return 2.9 s. The nodes used 2.5 to 3.9 of their four cores, and the neighbour's three shared cores were full |

We first suspected the judge, then the heap. The profile showed a reader that was behind. After a fault, thousands of short lists of blockers are stored against one base that names most of the fleet, and each parsed that base again.
A page took seconds, so the reader took the member for stale and asked the next, until all three were at it and their collectors never rested. A base is now read once for a page: 1,000 such records make under 100 MB of garbage, where they made 1.8 GB.
Plain clusters had the same fault. The other cost was a border's: each place measured every guest's bound (`FoldedPlaces`).

## On separate machines

These were virtual machines, with the two regions 50 ms apart and the machines of one region 2 ms. Four load machines and the reader had eight cores each.
The network's tunnel took 0.8 to 1.8 of a node's cores, and the host up to 1.9 more. In most runs some load machine was 0.3 to 0.8 s late at the p99.
A region was lost by cutting its machines' power for good. The load was `busiest-region` with 19,100 agents: about 14,700 in region 1 and 4,400 in region 2, which region 1 took over. The last run was `two-regions`.
The build was `45b4a5024`, but `bea631fe3` in the first run and `dce2fbdd4` in the last. The runs took 43 core-hours.

| seed | region 1's cores | faults and settings | result | served again after, s | region 1's own worst then, s |
|---|---|---|---|---|---|
| 8411 | 4 | n1 loses power; then the take-over | **Collapsed, and not judged.** The script had not synced n1's folder, so it never came back. Two machines fell behind, and then got a second region | | |
| 8412 | 8 | the same, and n1 comes back | **Failed:** region 1's own Violations were late in the take-over | 6.2 | 8.2 |
| 8413 | 8 | the take-over, profiled | Stopped once the profile was taken, and not judged | | |
| 8414 | 8 | the take-over, with the whole heap touched at the start | **Failed:** one marked Clear, see below. Nothing of region 1's was late | 5.6 | 2.1 |
| 8415 | 8 | as 8412, with the search below | Passed, narrowly | 7.1 | 4.6 |
| 8416 | 4, for 4,100 agents | the take-over, with the search below | Passed | 6.4 | 1.8 |

In each judged run every acknowledged event was read back, and none was lost.

| the target | measured |
|---|---|
| local p99 of 50 ms, in the busiest region | **Missed,** even on eight cores: 91 and 94 ms for new breaches in calm, with medians of 29 and 20. Regions of 4,100 alone had 46 and 58 |
| 1 s after a machine's loss | Met on eight cores: 309 and 194 ms after the power loss, and 491 and 122 after the return. Four cores did not hold |
| serving again within 10 s | Met |
| no Violation over 5 s from then on | **Missed:** 16.7 s in 8415, and 12.7 s in 8416. The judge allows a lost region that time. All was prompt again about 17 s after it served |

**Four cores do not carry the busiest region here.** In calm its nodes used 1.5 to 2.4 cores and the tunnel one, which left 0.4 to 1.3 idle. With one node gone, 0.1 and 0.6 were left, and the mirror fell 45 s behind.
Its radios are lossy, and on one machine its stripes took 4.25 cores and woke 14,200 times a second, against 1.7 and 6,100 for as many agents on good links.

**A take-over stalled its hosts.** Their own groups elected again and again, with cores idle. The heap grew from 1.3 to 2.7 GB in the stand-ins' first seconds, and a young collection then took 2 to 4 s in place of 0.3. We found two causes:

- Working out which region holds what made 33 to 40% of the garbage in those seconds. `Territory` now searches in place: 352 MB and 0.6 s for this mission, where it took 2,526 MB and 1.5 s, with the same answers.
- Memory that is touched for the first time seems to be slow on these machines. With `-Xms3800m -XX:+AlwaysPreTouch` the worst wait fell from 8.2 s to 2.1. That is one run each, with different seeds.
  It is not the default, since every regional node would then hold the memory of two regions from its start.

**Not traced.**

- In 8414 one Clear of region 1 was marked `history_lost`, for an agent that had been unheard since its `off` in the lead-in. The simulation's judge allows such a mark after a take-over, and the benchmark's does not. We left the benchmark strict, and do not know which is right here.
- The lost region seems to have decided nothing for 4 to 5 s after it served, until the benchmark's `resume` was committed. On one machine that step took 0.4 s.
- In calm, a leader's loop took 0.5 to 0.6 cores in both regions. In the one profile of it, 30% went on exports, mostly on their coverage (`ExportLane.addCoverage`).

**Next,** in order: the cost of lossy links; the exports' coverage; the time to `resume`; a heap that grows before the stand-ins start; and then twelve regions.
