# The timed runs for 0.8.0

Every run on the quiet 32-core AMD EPYC virtual machine, in order, failed ones too. All had consoles. Unless a row says otherwise, there were three nodes of four cores, and the judge passed the run.
"Host" is the share of the cores that the machine's host took away. Waits are in ms, for the worst rule. [Where the time goes](where-the-time-goes.md) cuts some of them into phases.

| commit | load, seed | host, % | p99 | median | worst after the fault | cores | note |
|---|---|---|---|---|---|---|---|
| `fbeed015` | standard, 60 s, kill, 8122 | 5.1 | 135 | 8.4 | 78 | 3.65 | The 135 ms is a batch that a jam caught |
| | standard, 150 s, kill, 7201 | 3.8 | 48 | 7.2 | 399 | 2.97 | |
| | standard, 70 s, profiled, 7201 | 16.1 | 183 | 19.6 | | 4.16 | |
| | 15,000 agents, 90 s, kill, 7710 | 0.9 | 14,283 | 10.5 | 11,887 | 5.60 | **Failed:** 81 late, after the node's return |
| | 15,000 agents, 50 s, profiled, 7710 | 0.1 | 283 | 8.5 | | 5.68 | |
| `30ad4ff1` | standard, 90 s, kill, 7204 | 0.0 | 13.5 | 4.3 | 137 | 2.29 | Links without a pipeline, rounds of 50 ms, the shard's state on its own thread |
| | `many-agents`, 7710 | 0.0 | 252 | 7.2 | 1,891 | 4.74 | All the slow waits came 6 to 11 s after the node's return |
| | `regions`, 60 s, 7203 | 0.1 | 27 | 9.6 | | 7.86 | 150 at a border |
| | `refill`, 80 s, 7205 | 0.2 | 6,735 | 1,220 | 27,443 | 5.79 | **Failed:** 167 late. 193 MB took 47 s |
| | `rolling-restart`, 80 s, 7206 | 0.0 | 1,809 | 57 | 12,527 | 5.54 | **Failed:** 3 late |
| | `add-region`, 80 s, 7207 | 0.0 | 3,325 | 83 | 21,468 | 5.27 | **Failed:** 42 late. In these three the six cores were 83 to 96% busy before the bulk work, where the target asks for 70% |
| `46cd8a2d`; `dfb8ac86` | `lossy`, 80 s, side by side, 7211 | 28 | 5,042; 8,064 | 99; 1,098 | | 4.80; 5.13 | **Both failed.** Each generator had four cores, and was seconds late |
| | the same, 7212 | 3.8 | 1,553; 175 | 35; 10 | | 3.55; 3.20 | The generators were 1,245 and 9 ms late, so only the cores compare |
| `dfb8ac86` | `many-agents`, 7710 | 0.5 | 28 | 7.1 | 253 | 4.34 | With credit, hints that ask for less, and slices. 3.4 cores before the kill; 2,380 MiB |
| | standard, 90 s, kill, 7204 | 0.2 | 21 | 5.1 | 276 | 2.12 | |
| | standard, 90 s, side by side, 7213: ZGC; G1 | 0.1 | 18; 23 | 5.0; 4.9 | | 1.75; 1.49 | |
| | `regions`, 60 s, 7203 | 0.9 | 21 | 9.7 | | 8.19 | 152 at a border |
| `99da8744` | 15,000 agents, 60 s, kill at 38 s, 7220: ZGC; G1 | 0.0 | 18; 33 | 6.0; 5.5 | 831; 684 | 4.60; 4.11 | 2,289; 1,920 MiB |
| | standard, 100 s, side by side on three cores a node, 7221: ZGC; G1 | 0.0 | 18; 28 | 5.2; 4.9 | | 1.91; 1.71 | |
| | `lossy`, 60 s, 7212 | 0.1 | 19 | 5.3 | | 2.92 | The stripes woke 15,000 times a second, against 3,300 on the standard load |
| | `region-cut`, 4627 | 0.0 | 174 | 6.7 | 28 | 7.13 | The 174 is explained below. 83 at a border |
| | `gateway`, 50 s, with no consoles | | | | | | **Failed:** 6,134 answers were wrong. The last few, all that we saw, were undecided, with agents blind or silent. Not traced |
| `96d85aa8` | standard, 110 s, side by side, 7230: rounds of 100 ms; of 50 | 0.0 | 16; 17 | 5.9; 5.8 | | 1.83; 1.87 | |
| | the same, 7231: as it is; rounds of 50 ms, polls of 25 and Raft rounds of 2 | 0.0 | 20; 20 | 5.0; 4.8 | | 1.67; 1.74 | So the constants stay |

Side by side, two clusters ran at once on 16 cores each.

## `d2e6a571` beside 0.7.0

The two ran in turn, with new seeds, and the judge passed all twelve runs. Only `d2e6a571` had its stamps on, and the host took nothing in its runs.

```sh
./jigsaw bench --quick --console --node-cpus 0-3/4-7/8-11 --swarm-cpus 12-27 --duration 60s --fault kill:n1@47s+7s --seed 7301   # to 7303
./jigsaw bench --quick --console --node-cpus 0-3/4-7/8-11 --swarm-cpus 12-31 --duration 50s --fault kill:n1@38s+7s --seed 7304 --agents 15000   # to 7306
```

| | standard: 0.7.0 | `d2e6a571` | target | 15,000 agents: 0.7.0 | `d2e6a571` | target |
|---|---|---|---|---|---|---|
| live wait, p99 | 17.4, 22.2, 28.6 | 15.3, 13.0, 22.0 | 8 | 101, 51, 39 | 19, 25, 15 | 15 |
| its median | 5.5, 5.9, 5.6 | 4.9, 5.9, 5.2 | 3 | 7.3, 6.2, 6.3 | 6.4, 5.6, 6.7 | |
| worst after the kill | 215, 175, 189 | 223, 132, 12 | 300 | 663, 505, 914 | 766, 805, 529 | 300 |
| cores, with the restart | 2.65, 2.88, 2.82 | 2.31, 2.36, 2.40 | 0.9 | 5.35, 4.86, 4.97 | 4.35, 4.21, 4.04 | 2.0 |
| cores from 10 s until the kill | | 1.72, 1.81, 1.78 | | | 3.54, 3.40, 3.40 | |
| worst late Violation | 203, 217, 306 | 214, 185, 190 | | 1,365, 815, 661 | 667, 1,116, 947 | |
| decided within 2 s, % | 99.5, 99.3, 99.5 | 99.6, 99.2, 99.5 | 99.5 | 99.6, 99.7, 99.8 | 99.5, 99.2, 99.5 | |

The p99 is better in each pair, and the CPU is 13 to 19% less. The median is about the same, and so is the wait after a kill at 15,000 agents, which was worse in two pairs of three. Of these targets, only the standard load's wait after a kill is met.

These runs are short. Each rule has about 50 new breaches on the standard load, so its p99 is its worst wait. The runs end 5 or 6 s after the killed node starts again, so they miss the return, which was the worst part of longer runs. The peer was not run.

## The collector, again

G1 ran with a young generation of 600 MiB, and in the two later pairs promoted after one collection. It took 10 to 15% less CPU than ZGC. But its pauses were 20 to 40 ms on the standard load, and up to 106 ms at 15,000 agents, and its p99 was worse in each of three pairs. Waits come first, so ZGC stays, at about 0.2 cores of 3.4.

After a collection G1 held 200 to 270 MiB on the standard load, and 550 to 700 on a survivor at 15,000 agents. The heaps are 1,280 and 1,853 MiB. So they already have over twice what is live after a kill, and stay as they are. The compiler's options were not tried again.

## The regions' p99 of 138 to 245 ms

It is not a cost of regions. Both figures came from runs of 90 s, where the dark squad returns at 39.7 s. A breach that its backlog proves also breaks the window that begins at 40.0 s, and that wait counts as live from the window's start.
With seed 4627 the worst late wait was 434 ms, which ends at 40.174 s once the link's 40 ms are added, and the worst live wait was 174 ms from 40.000 s. Its phases are `spool`, `link` and `copies`: the agent was still connecting and sending over its slow link.
Seed 4628, which gave the 245, was not run again. In runs of 60 s the local p99 was 21 and 27 ms, on nodes of two cores.

We first took waits of 24 to 38 ms before `decide` for stalls of the leader. They came at the same places in two runs, and lie outside the local figures: they are at borders, where the last piece crosses from another region. The tool now leaves those out.

## 0.7.0 against 0.6.0 at 15,000 agents

We found no single cause. Profiles of both, one run each with 6,000 agents at 10 events a second on a busy machine, gave 1.85 and 2.03 cores and 135 and 140 MB/s of garbage. Nearly every cause rose by about a tenth, and none by more than 0.03 cores, which may all be noise.
At 15,000 agents that path was at the edge of collapse whenever a killed node came back, and the command's last five seconds, which follow the return by 10 s, count as calm. The slowest calm waits of `fbeed015` and `30ad4ff1` all lie there.
So a small difference in CPU probably became a large one in the p99. The two releases were not traced at that size.

## The judge

It already judges places in parallel. To see what splitting it by region would gain, we profiled it on 60 s of `regions` with 24,000 agents, against a made-up feed. It took about 390 CPU-seconds.
A third went on building the oracle, which is linear and parallel. Another third went on weighing pieces again at each step of the search for a wait's start, in places with over 20,000 visits, such as the zone that covers all regions. No split by region divides that zone.
Only 21 s, in `LostFixes.at`, went on every place asking about every agent. So the judge was not split. A stream that was made for each emission took 54 s, and is now a loop. Judging then took 131 CPU-seconds in place of 261, with the same waits and counts of findings; but the unchanged steps also took a third less in that run, so perhaps half of the gain is the loop's. The judge was not timed again at 60,000 agents.
