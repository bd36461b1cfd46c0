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

## `0062d0312` beside `d2e6a571`

One run of `0062d0312` at 15,000 agents (seed 7304) gave a p99 of 129, 664 after the kill, 4.71 cores and 2,234 MiB. Its run at 6,000 (7301) gave 11.5, 163 and 2.17. The 129 looked like a regression, so the two commits ran in turn, with seeds 7304, 7401 and 7402. All six passed.

| 15,000 agents | p99 | p90 of new breaches | worst after the kill | cores | MiB |
|---|---|---|---|---|---|
| `d2e6a571` | 17, 19, 34 | 8.2, 9.7, 10.4 | 966, 589, 1,401 | 3.98, 4.10, 4.72 | 2,264, 2,286, 2,313 |
| `0062d0312` | 31, 46, 27 | 10.2, 9.8, 9.8 | 799, 844, 1,285 | 4.18, 4.29, 4.27 | 2,304, 2,233, 2,357 |

The 129 did not come again, and the ranges overlap. We first read the long `played` phase after the kill as a late generator. That was wrong, since its lines were only 2 to 5 ms late at p99. More likely the first piece was held up, and a later event proved the breach.

## A survey of backlogs, regions and features

Each ran once. "Pair" means that two clusters ran side by side, each with eight cores or fewer for its generator. The bulk cases had 10,000 agents and two cores a node, and the nodes were 43 to 62% busy before the work.

| commit | case, seed | result |
|---|---|---|
| `a30fa7c56` | `backup`, pair, 7416 | It took 7.9 s. Worst wait 47, against a calm p99 of 35 |
| | `refill`, pair, 7411 | 115 MB in 23 s. Worst 1,716, in `link` and `copies`. Calm p99 227 |
| | `rolling-restart`, pair, 7412 | **Failed:** 6 late. It took 57 s. Worst 11,868, in `spool` and `fold` |
| | `drain`, pair, 7413 | **Failed:** 11 late. It took 43 s. Worst 16,488, in `copies`. All four nodes were full: stripes 2.3 cores, compiler 1.2, collector 1.0, incidents 0.6 |
| | `rebalance`, pair, 7414 | **Failed:** 1 late, and 149 over 1 s. It took 58 s. Worst 9,532. The collector took 1.0 cores of six, and the compiler 0.8 |
| | `restart`, pair, 7415 | No wait was over 5 s for breaches from 5.5 s after the start. The oldest were shown 12.3 s after it. The compiler took 1.6 cores of six |
| | `overload --agents 3000 --rate 600`, 8501 | 70% was taken as it came, and 64% of the worst squad's. No squad starved for over 2 s. 1,296 MiB. Violations took up to 92 s |
| | the same with `--rate 2000`, 8502 | **Did not start:** the rate ends at 1,000 |
| `8b260d826` | `two-regions`, one lost, 8402 | Served again 3.2 s after the order. The outage's Violations came about 6 s later, the worst after 19.5 s. p99 458, with the generator 647 late |
| | `busiest-region`, 90 s, kill, 8401 | **No result:** stopped after 420 s |
| `a30fa7c56` | the same | **No result:** stopped after 300 s. The host took 21% |
| `bcfbdffb0` | the same, 50 s, no kill | **No result:** stopped after 240 s, with about 2,000 collections on a node. A late reader made the ledger parse one base again for each bundle |
| `fd81c882c` | the same with that fixed, 75 s, kill | p99 1,282, median 14, and 2,936 after the return. 10.8 cores, 2,762 MiB. The small neighbour's three nodes filled their three shared cores, which may be part of the p99 |
| `bcfbdffb0` | `separation`, pair, three cores a node, 7420 | Its rules: medians 56 and 167, p99 639 and 1,336. 4.46 cores, with the leader's loop at 0.78. 19% of the bytes entered the mission tier, and 54% were decided within 2 s |
| | `sequence`, likewise | Its rule: median 8.8, p99 216, with the generator 201 late. 3.95 cores. 11% of the bytes |
| `45679f6c8`; a trial with many agents on one link | `gateway`, 40 s, 7431 | **Both failed:** 3,848 and 4,180 wrong. The last, all that we saw, were undecided. Messages came 1,178 and 495 ms after their stamps. The broker was Mosquitto 2.0.11. Not traced |
| `45679f6c8` | the peer, 6,000 agents, 7461; 15,000, 7464 | p99 94; 104. After the kill 1,868; 1,597. Late 335; 1,184. Cores 4.10; 3.83 |
| two traced trials | standard, 84 s, 502 and 504; 15,000 agents, 502 | p99 19, 18; 18. Cores 1.76, 1.86; 3.28. A fourth was stopped after 300 s, while the host took 10%. See [cores and slices](cores-and-slices.md) |
| `1953afee7` | `gateway`, 25 s, 7432 | **Failed:** 2,360 wrong. Mosquitto took 0.99 of its one core |
| | `drain`, alone, 7441 | Passed. Worst 566 during it; p99 87 outside it; 4.76 cores |
| | `rolling-restart`, alone, 7442 | **Failed:** 58 late. Worst 29,710; 5.14 cores. Not traced |

One profiled run of `77924ea40` (7470) was made on a machine that was full of other work. It **failed** with 274 late Violations and a generator 21 s late, so its profile is not used.

### An hour's soak

`a30fa7c56` ran `--preset field --agents 1500 --rate 10 --duration 3600s --seed 7450` on five cores of a busy machine, so its waits do not count. The judge passed it. Every two minutes a class histogram gave each node's live heap.

| minutes | 4 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|---|---|---|---|---|---|
| live heap of any node, MiB | 140 to 160 | 144 to 162 | 146 to 175 | 157 to 186 | 161 to 186 | 162 to 189 |
| disk of a node at the end, MiB | 107 | 161 | 209 | 256 | 296 | 343 |

The heap rises and falls by about 20 MiB. Its floor stepped up when the dark squad returned, at 24 minutes, and rose by 5 MiB in the last half hour. So the growth has nearly stopped, but an hour does not prove a bound. A node's peak memory was 1,363 MiB.

## `77924ea40` beside 0.7.0

The commands are those of `d2e6a571` above, with seeds from 7461. Only `77924ea40` had its stamps on. The host took 0.5 to 3% of the machine, and more in 0.7.0's first two runs than in their partners.
0.7.0 took about 12% more CPU than in the earlier comparison, so compare within a table only.

| standard | 0.7.0 | `77924ea40` |
|---|---|---|
| live wait, p99 | 17.7, 35.0, 25.4 | 19.9, 18.6, 13.0 |
| its median | 5.5, 9.3, 7.0 | 7.1, 6.7, 6.0 |
| worst after the kill | 15, 204, 182 | 12, 13, 224 |
| cores, with the restart | 2.82, 3.30, 3.22 | 2.80, 2.64, 2.62 |
| cores from 10 s until the kill | | 2.20, 2.19, 1.95 |
| worst late Violation | 346, 231, 226 | 226, 159, 282 |
| all verdicts after the replay | 536, 743, 709 | 491, 554, 439 |
| decided within 2 s, % | 99.6, 99.7, 99.8 | 99.4, 99.6, 99.8 |

The p99 and the median were worse in the first pair, and better in the other two.

| 15,000 agents | 0.7.0 | `77924ea40` |
|---|---|---|
| the host's share of the whole run, % | 6.5, 1.7, 0.0 | 6.3, 1.7, 0.0 |
| live wait, p99 | 172, 358, 23.3 | 167, 36.9, 13.2 |
| its median | 8.6, 11.9, 7.5 | 14.7, 8.2, 4.6 |
| worst after the kill | 601, 356, 498 | 884, 449, 303 |
| cores, with the restart | 5.84, 5.91, 4.32 | 5.58, 5.29, 3.98 |
| cores from 10 s until the kill | | 4.82, 4.64, 3.15 |
| worst late Violation | 1,029, 1,878, 715 | 2,308, 1,446, 974 |
| decided within 2 s, % | 99.5, 96.4, 99.4 | 81.8, 99.5, 99.2 |
| peak memory, MiB | 1,992, 2,110, 2,255 | 2,271, 2,366, 2,237 |
| the generator's lateness, p99 | 16, 4.8, 1.8 | 288, 29, 1.5 |

The judge passed all twelve runs. Only the last pair had an undisturbed host. The p99 and the CPU were better in each pair, but the wait after the kill, the late wait and the memory were each worse in two pairs of three.

## Each target

| target | result | measured cause |
|---|---|---|
| live wait: p99 8, median 3 | Missed | `copies` and `commit` are the longest phases of the slow waits. Threads wait 0.36 s for a core for each second that they run |
| 300 after a fault | Met for a kill at 6,000 agents. Missed for a drain on two cores | Full cores |
| 0.9 cores | Missed | Stripes take 0.86, the compiler 0.37 and Raft 0.23 |
| 15,000 agents: 15, 300 and 2.0 cores | Missed. The p99 was met in the one undisturbed run | See [where the time goes](where-the-time-goes.md) |
| the same on two cores a node | Not run | On an earlier commit they were 83 to 96% busy before any fault |
| late waits of 80 and 150 | Missed: 159 to 282, and 439 to 554 | Not traced |
| 10 million events a second | Not run | |
| p99 of 20 on `lossy` and `field` | `lossy` gave 19 on `99da8744`. `field` was not run | |
| bulk work, with no Violation over 1 s | Met for a backup, and for a drain after its fixes. Missed for a refill, a rolling restart and a rebalance. `add-region` failed earlier, over capacity. Backtests and upgrades were not run | The nodes reach 90 to 100% of their cores, of which the compiler and the collector take a quarter to a third. The rebalance was not run again after its fixes |
| a starved shard, with none over 5 s | Missed on a busy machine, and not run here | See [live first](live-first.md) |
| all nodes restart: 5 s and 10 s | Missed: 5.5 s, and 12 s or more | Cold code on full cores |
| a region's 6 million events | Not run | |
| three and ten times capacity | Not run. At 1.4 times the rate that was taken, nothing was lost or starved | |
| a refill at 200 MB/s | Missed: 5 MB/s beside live work | The two full nodes had no spare CPU |
| from the feed to the page in 1 s | Not measured. There is no case for it | |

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
