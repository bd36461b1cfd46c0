# The performance of 0.3.0

This was the manual's page for 0.3.0, followed by the runs behind it. [0.2.0's page](performance-0.2.0.md) is kept too.

A figure counts only from a run that the [judge](../docs/internals/testing.md#the-judge) passed, with the default settings: TLS, synced
writes and three copies. [testing.md](../docs/internals/testing.md#what-the-figures-mean) defines the waits, and
[workloads.md](../docs/internals/workloads.md) the loads. The commit is `5674b66` unless another is named. **Most targets are missed.**

## How it was measured

The hardware is a 32-core AMD EPYC virtual machine, whose host has other tenants. Two runs shared it and its disk, on 16 cores
each: four for each node and four for the generator. The first two commands alternated with 0.2.0 (`3022f9a`).

```sh
pin="--node-cpus 0-3/4-7/8-11 --swarm-cpus 12-15"
bench="taskset -c 0-15 ./jigsaw bench"
$bench $pin --console --duration 60s --lead 22s --fault kill:n1@45s+12s --seed 901   # standard; to 903
$bench $pin --console --duration 60s --lead 22s --preset lossy --seed 901            # to 903
$bench $pin --duration 20s --lead 20s --seed 911                                     # no fault; to 913
$bench $pin --console --quick --duration 20s --lead 20s --node-round-trip 40 --seed 911
$bench $pin --console --quick --duration 20s --lead 20s --preset field --seed 912
$bench --quick --duration 20s --lead 20s --rate 500 --seed 913
```

**A run of 60 s is mostly cold start,** while the JVM still compiles. A rule has far fewer than the 300 new breaches that a p99
needs, so **its p99 is its worst wait**. The generator's lateness counts in every wait, and was a limit in all runs of 0.2.0, on `lossy`
and `field`, with distant nodes and at the high rate. So part of the gain over 0.2.0 is the generator's.

## Against the targets

A cell lists every run, in the order of the seeds. 0.2.0 has only seeds 902 and 903: its runs of 901 were cut off after 135 s, while the host
was taking CPU. Live waits are in ms, for the worst rule; medians and p99s are for new breaches, outside the 10 s after a fault.

| figure | target | measured | 0.2.0 | |
|---|---|---|---|---|
| live wait, p99 | 12 | 57, 39, 29 | 52, 292 | missed |
| its median | 4 | 7.5, 8.7, 8.5 | 11.2, 11.6 | missed |
| on `lossy`, p99 | 50 | 56, 173, 274 | 360, 347 | missed |
| its median | | 7.3, 8.3, 8.1 | 66, 67 | |
| on `field`, p99; median | 50 | 95; 8.8, in one run of 20 s | | missed |
| nodes 40 ms apart, p99; median | 200; 100 | 151; 130, in one run of 20 s | | median missed |
| worst after a kill | 300 | 292, 220, 297. On 16 cores of a busy machine, at `f4db4ab`: 507 | 76, 284 | met barely, and only when idle |
| worst after the node's return | 300 | 13, 16, 15, from only 3 s of load | 92, 38 | met so far |
| worst after a pause; a cut; a slow disk | 300 | 348 to 596; 82 to 529; 18 to 32, in four runs of 2,000 agents on 8 cores, before this commit. With 3,000 agents a slow disk cost up to 4,791 | | missed |
| worst with a wrong clock; after a fault with nodes 40 ms apart | 300; 1,000 | not measured | | |
| live wait during a replay, worst of eight | twice the normal | 8, 11, 13; `lossy` 17, 10, 11 | 23, 25; 138, 92 | met |
| worst late Violation, after any jam, ms | 150 | 318, 249, 257; `lossy` 718, 650, 998 | 348, 503; 861, 1,514 | missed |
| all verdicts after 480,000 events, ms | 300 | 504, 583, 546; `lossy` 2,017, 1,759, 1,705 | 723, 778; 1,894, 2,030 | missed |
| the same for a region's 6 million events | 2.5 s | not measured at full size. 8.1 s with 3,000 agents on 8 cores, at `f4db4ab` | | missed |
| all nodes restart, on 2 cores each | caught up in 15 s | **the judge failed the run**, with Violations up to 32 s late, on a busy machine at `f4db4ab` | | missed |
| decided within 2 s, % of the ideal's | 99.5 | 99.5, 99.7, 99.6; `lossy` 99.5, 99.2, 99.2. Runs of 20 s: 94.6, 94.2, 97.5; `field` 92.2 | 99.5, 99.5; 99.6, 99.3 | met only on `standard` over 60 s |
| CPU of the cluster, cores | 0.9 | 2.80, 2.90, 2.99, with the kill; `lossy` 3.34, 3.39, 3.54; `field` 4.58 | 3.55, 3.74; 3.47, 3.72 | missed |
| highest rate on 16 cores, events/s | 6 million | 3 million, in one run of 20 s: worst live wait 602, and the replay took 10.8 s. No higher rate was tried | | not shown |
| events for each CPU-second at that rate | 1.5 million | 454,000 | | missed |
| 30,000 agents through a kill | p99 50 | not measured | | |
| ten times the fleet | p99 50; 1 s after a loss | not measured. At `a874ccc`, before 0.2.0, on 27 machines of 4 cores: 963; 3.7 s | | |

From 100 events a second, the generator hands each agent 50 ms of its log at once. That delay counts in the waits, and
the bursts make the generator cheaper.

| bound | limit | measured | 0.2.0 | |
|---|---|---|---|---|
| bytes into the mission tier, % | 8 | 5.2, 5.2, 5.1; `lossy` 5.0, 5.1, 5.2 | 8.1, 8.0; 5.8, 6.0 | met |
| disk for each event and copy, bytes | 8 over five minutes | 6.74 in one such run on 8 cores, at `53168f0`. In 60 s, where fixed files weigh more: 11.8, 11.7, 11.8; `lossy` 13.9, 14.1, 14.0 | 12.6, 12.5; 14.6, 14.4 | met |
| radio for each event, bytes | 20 | 19.0, 19.0, 18.9; `lossy` 19.5, 19.4, 19.4. Runs of 20 s: 22.7 to 25.0 | 19.8, 19.6; 18.8, 18.7 | met over 60 s |
| peak memory of a node, MiB | 2,048, and flat | 1,253, 1,235, 1,274; `lossy` 1,229, 1,252, 1,230. Its growth with age was not measured | 1,309, 1,319; 1,319, 1,288 | met over 60 s |
| restart with six hours of history | 10 s | not measured. At `9820892`, before 0.2.0, with 1/200 of the standard rate: 2.9 to 3.0 s | | |
| three times capacity for 60 s | nothing lost or starved | not measured | | |

## Why the misses

| miss | cause |
|---|---|
| CPU | It is spread thinly. A warm profile with consoles at `f4db4ab` gave, in cores: the stripes 2.04, with 11,300 wake-ups a second and no method over 3%; the shard 0.52; HTTP for three consoles 0.28; the compiler 0.20; the collector 0.15; signatures 0.10 |
| nodes 40 ms apart | One replica folds each squad, so a budget waits for a round trip to it. The generator was also 204 ms late at p99 |
| all verdicts after a replay | In one traced run the last agent's coverage reached the shard about 800 ms after the link returned, and the shard ended 100 ms later |
| a region's replay | No single cause: folding, markers' signatures, the journal, the shard and the compiler each take 0.15 to 0.4 cores |
| a pause | The waits came as it ended, while the generator was itself 300 to 700 ms late |
| all nodes restart | The cold start is slow: in another run the first link took 8 s, and the handshakes 10 s more |
| the other misses | Not traced |

## On separate machines

The standard load, seed 1, [run like this](../docs/internals/testing.md#on-other-machines). Each node had 4 cores of its own 8-core AMD EPYC
virtual machine, and started a minute early. A fourth machine played the agents and read the verdicts. Clocks were up to 68 ms apart.
Each row is one run.

| run | live wait outside faults: median, p99, ms | worst wait, ms | cores |
|---|---|---|---|
| no fault, 120 s | 22, 56 | | 2.99 |
| a power loss and three orders, 180 s | 47, 206 | the leader loses power 323; it returns 226; `mission apply` 404; `cluster add` 86; `cluster drain` 318 | 3.58, without the added node |

A third run, in which all nodes lose power twice, **failed the judge** with four late Violations. Its worst wait was 56 s, and nothing was lost or wrong.

## Beside Kafka with Flink

The peer (`benchmarks/kafka-flink/README.md`) runs in its strongest form, with 12 gateways in place of 6,000 connections. It gives
Violations only, with no TLS, signatures or console, and a rehearsal warms it up. **It was not run again:** its figures were measured beside
0.2.0, on 16 cores of the same kind of machine, so the comparison is rough.

```sh
benchmarks/kafka-flink/run --duration 60s --cpus 0-15 --producers 12 --partitions 3 --linger-ms 20 \
  --buffer-timeout-ms 2 --seed 521    # to 524; 522 has --kill 40s --down-for 10s, and 524 lasts 180 s
```

| figure | the peer | the product | twice as good? |
|---|---|---|---|
| live wait, median, ms | 54 to 69 | 7.5 to 8.7 | yes |
| live wait, p99, ms | 87 to 106 | 29 to 57 | in two runs of three |
| worst after a kill, ms | 2,030 | 220 to 297 | yes |
| worst late Violation, without the peer's kill, ms | 129 to 274 | 249 to 318 | no: worse |
| cores | 3.4 to 4.0 | 2.8 to 3.0 | no |
| highest rate run; events for each CPU-second | 3 million; 435,000 | 3 million; 454,000 | no: level |

## Against the baseline

The standard load's first 20 s, without consoles, on 32 cores. `bd65901` and `b155b4a` alternated, and the judge passed all six
runs. A rule has about 23 new breaches in that time, so the p99 is the worst wait.

```sh
./jigsaw bench --duration 20s --lead 25s --node-cpus 0-3/4-7/8-11 --swarm-cpus 12-31 --seed 921    # to 923
```

| figure | `bd65901` | 0.3.0 |
|---|---|---|
| live p99 of the worst rule, ms | 295, 397, 326 | 47, 33, 73 |
| its median for a new breach, ms | 23, 27, 12 | 6.8, 6.3, 7.2 |
| all verdicts after the replay, ms | 2,559, 2,234, 1,518 | 603, 588, 628 |
| cores of the cluster | 7.39, 7.26, 6.88 | 2.73, 2.81, 2.72 |
| cores of the generator | 7.78, 7.85, 6.75 | 2.32, 2.35, 2.33 |

## The other runs

The standard load ran on cores 0-15, and each other load beside it on cores 16-31, with its own `--base-port`. Sharing a disk and
a host may have cost both. No run was repeated.

## Runs that gave no figure

- **0.2.0, seed 901, both loads.** Cut off at 135 s, where the others took 103 to 118. The machine's CPUs waited 75 s for the host's,
  against at most 5.4 s in the other runs. Their output was lost.
- **`baseline` (`bd65901`), seeds 911 to 913.** All three were cut off at 85 s, where 0.3.0 took about 60. They had a lead of 20 s and four cores for
  the generator. The two whose progress was seen had played under 2 million events by then. The cause was not traced; the lead
  was probably too short for that generator. With a lead of 25 s and 20 cores for the generator, seeds 921 to 923 all finished, and are above. The host took CPU during the baseline's second run.

## The runs of 20 s

The judge passed each. Waits are in ms, for the worst rule.

| load, seed | median; worst live wait | worst during the replay | worst late Violation; all verdicts | cores | generator late, p99 |
|---|---|---|---|---|---|
| standard, 911 | 7.9; 36 | 15 | 330; 669 | 2.87 | 3.3 |
| 912 | 7.7; 39 | 22 | 561; 896 | 2.90 | 2.8 |
| 913 | 8.4; 30 | 30 | 301; 701 | 2.92 | 3.2 |
| nodes 40 ms apart, 911 | 130; 151 | 140 | 389; 867 | 4.10 | 204 |
| `field`, 912 | 8.8; 95 | 49 | 431; 1,457 | 4.58 | 73 |
| 3 million events a second, 913 | 88; 602 | 602 | 1,095; 10,778 | 6.60 | 367 |

## The generator in the 60 s runs

| seeds 901, 902, 903 | 0.3.0 | 0.2.0, without 901 |
|---|---|---|
| late at p99 on `standard`, ms | 3.4, 4.6, 5.2 | 96, 134 |
| on `lossy` | 6.0, 9.0, 28 | 210, 406 |

Each release ran its own generator, and four cores were too few for 0.2.0's. Its waits here are thus worse than those it published.
The kill of seed 902 caused no election in 0.3.0, so only the other two are known to have hit a leader.
