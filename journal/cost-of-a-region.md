# What a region costs

On a quiet machine, a plain cluster of 15,000 agents took 3.3 cores, of which the stripes took 1.7. `busiest-region` has as many agents in one region, and a neighbour of 500.
It took 9.7 cores, of which the stripes took 4.25, and its p99 was 560 to 1,100 ms against a target of 50. We suspected the mirror, the borders and the readers.

**Most of the difference is not the region's own.** The two loads are not alike, and the sum includes the neighbour's three nodes. The target is still missed.

## How the loads differ

| | `standard` | `lossy` | `busiest-region` |
|---|---|---|---|
| agents' links | quick | 80 ms a round trip, and 1% loss | as `lossy` |
| nodes, each with a console | 3 | 3 | 6, and every console reads both regions |
| a zone that covers the whole fleet | none | none | one, attacked at 70% of the run |
| agents' ranges | none | none | true ones |

Events, rates and the dark squad's 40 agents are the same. So a region is to be compared with `lossy`, and not with `standard`.

## The measurements

Each preset ran once at `77924ea4`, with 4,000 agents. The region then has about 3,500 and its neighbour 500.

```sh
benchmarks/phases --profile --keep DIR ./jigsaw bench --quick --console --preset PRESET \
  --agents 4000 --duration 40s --seed 6401 --node-cpus ... --swarm-cpus ...
```

The judge passed all three. But they ran on nine cores of a machine with a load average of 120 to 210, and the generator was 0.2, 1.8 and 3.5 s late at p99.
So **the waits say nothing,** and the lateness itself adds some work. The figures cover the last 30 s, in which the compiler is still busy. Nothing here was measured at 15,000 agents.

| thousandths of a core | `standard` | `lossy` | `busiest-region` |
|---|---|---|---|
| sockets, intake, replication, syncs and the stripes' loops | 335 | **837** | 901 |
| fold, triage, reports and hints | 201 | 246 | **453** |
| Raft, deciding and the ledger | 223 | 282 | **486** |
| queries, incidents and the feed | 233 | 265 | **632** |
| the mirror, at both ends | 0 | 0 | 142 |
| the collector | 139 | 181 | 252 |
| the compiler, and samples with no known cause | 618 | 727 | **1,354** |
| the rest | 161 | 189 | 275 |
| **all** | **1,910** | **2,727** | **4,495** |
| of which the neighbour's three nodes | | | 1,877 |
| of which the stripes, by the kernel's count | 531 | 1,081 | 1,326 |

| each second | `standard` | `lossy` | `busiest-region` |
|---|---|---|---|
| wake-ups of the stripes | 3,285 | 10,192 | 14,141 |
| events that agents find urgent | 119 | 705 | 694 |
| urgent frames that nodes read | 158 | **2,267** | 2,304 |
| routine frames that nodes read | 4,591 | 4,520 | **7,175** |
| facts that are reported | 3,129 | 3,553 | **6,493** |
| garbage, MB | 96 | 134 | 422 |

## The causes

1. **The neighbour is 1.9 of the 4.5 cores,** with an eighth of the agents. The region's own nodes take 2.6 for 3,500 agents, where `lossy` takes 2.7 for 4,000.
   The neighbour's share is 0.63 for three more compilers, 0.38 for stripes, 0.32 for its shard, 0.21 for readers and 0.07 for mirrors.
   In the quiet run its three nodes shared three cores and filled them, and the two slowest calm waits were in `feed`. So part of that p99 may be the layout's.
2. **Radios double the stripes' CPU and treble their wake-ups,** which is most of what the stripes gain. A radio is never polled. A hint is long on its way there, so agents in hot places and full cells
   send every piece at once, and they send it on up to three links. That makes 14 times the urgent frames. Syncs go from 38 to 140 thousandths of a core, replication from 51 to 193, and sockets from 54 to 179.
3. **The zone that covers all doubles the routine frames,** from about 4,800 a second to 9,800 from its attack until the run's end. This cause is read from the code and the timing, and was not isolated.
   A place with over 1,000 agents is never hinted. When it nears its budget, the stripes end [easing](leeway.md) for its whole rule, for 30 s (`Reports.UNHINTED_FOR_MS`).
   Every agent is in this zone and emits five times a second, so each then sends about every 0.4 s in place of every 0.9. At 15,000 agents that would be 37,000 frames a second, none of them polled.
   The quiet run's kill came at 50 s and this attack at 52.5, so its waits after the kill are those of both. The zone also has about three in ten of all facts.
4. **Readers cost 2.4 times as much.** There are twice as many consoles, and each answer is joined from both regions' JSON. No one step is large: asking the other region takes 65 thousandths of a core,
   and merging incidents 24, of which 18 parse times inside a sort. Queries make 118 MB of garbage a second, against 26.
5. **The mirror and the border are small:** 142 and 73 thousandths of a core, or 5% together. The mirror has threads of its own, but makes 68 MB of garbage a second. The border runs on the leaders' loops.

**The replay of 48 s was not reproduced.** Here its last verdict came after 3.0, 3.5 and 4.8 s. The backlog is no larger in a region. Our guess is that it got only what the live load left over.

A fourth run had the region without the wide zone, to isolate the third cause. **It failed, with 126 late Violations,** because its generator was 15.7 s late at p99, so it settles nothing about the zone.
It does show what grows once a region is behind: queries took 0.83 cores and made 233 MB a second, and 0.21 cores went on describing open verdicts for them, on the threads that apply the shard's log.

## What changed

A frame that arrives again is compared with what is stored, and that read looked at every batch of its block. On a radio a block has up to hundreds of batches.
On `lossy` the walk took 57 thousandths of a core, or 5% of the stripes. `OpenBlock` now finds the batch by binary search. No cluster has been measured since, so 57 is the most that it can gain.

The larger causes each trade CPU against waits, so none was changed without a quiet measurement.

## What to build next

1. **Measure like with like.** Run `lossy` with 15,000 agents beside `busiest-region`, give the neighbour's nodes cores of their own, and have `bench` give CPU for each region. Put the kill apart from the wide zone's attack.
2. **Poll radios.** Urgent frames already go on every link, so the active link could be polled while two others are good. With only two links, an urgent frame would lose its guard against a lost packet for up to 50 ms.
3. **Store a repeated urgent frame once.** Each replica that reads it syncs and replicates it before it knows of the others' copies. A node that is not the agent's active one could sync its copy and only tell the others that it has it.
4. **Keep easing in a wide zone.** Its squads' totals could say which few squads must hurry, or easing could end only for the last seconds before the budget and return once the zone is broken. Holding pieces longer without that would break the 250 ms.
5. **Share the readers' work.** A region's part of an answer could be kept as text and shared by consoles, as a plain cluster's incidents are. Descriptions of open verdicts should give way to the log while a node is behind.
6. **Reuse the mirror's buffers,** which would save up to a sixth of the garbage.
