# The baseline

The tag `baseline` is commit `bd65901`: the first version that ran the whole job, before any tuning.

```sh
taskset -c 0-15 ./jigsaw bench --duration 60s --processes 3 --seed 11    # and 12, 13
```

On 16 cores of an otherwise idle 32-core AMD EPYC virtual machine. The judge passed all three runs.

| figure | seeds 11, 12, 13 |
|---|---|
| live wait, p99 of the worst rule, ms | 340, 764, 402 |
| CPU of the cluster, cores | 6.18, 5.34, 5.94 |
| bytes into the mission tier, % | 73, 64, 69 |
| peak memory of a node, MiB | 1,464, 1,410, 1,347 |
| radio bytes for each event | 23.4, 23.3, 23.3 |
| disk bytes for each event and copy | 16.6, 17.1, 16.8 |

The baseline was never seen to pass five minutes with a node killed. Two such runs just before the tag, on a machine with
a load average of 45 to 90, had all 268,320 verdicts right and every event stored once, but 18 and 30 Violations took over
5 s, the slowest 14 s. That run first passed on a later commit, `086cda8`, with a worst wait of 502 ms.

## The final code for five minutes

Commit `03ee9f2`, on an idle 32-core AMD EPYC virtual machine. [docs/reference/performance.md](../docs/reference/performance.md) has the
commands and the other figures. These six runs are all that were made, in turn, and the judge passed each. Waits are the
median, p99 and worst in ms, with the number of samples. The agents' lines were about 1 ms late at p99.

| live wait, outside the fault | seed 501 | 502, the leader killed at 200 s | 503 |
|---|---|---|---|
| jigsaw, all windows | 7, 11, 18 (5,419) | 7, 53, 53 (4,700) | 8, 12, 19 (5,476) |
| jigsaw, first windows | 6, 16, 18 (325) | 6, 15, 26 (318) | 6, 15, 19 (330) |
| budget, all windows | 7, 16, 57 (1,918) | 8, 53, 171 (1,718) | 9, 16, 103 (1,960) |
| budget, first windows | 9, 22, 23 (331) | 10, 23, 171 (301) | 10, 25, 103 (326) |
| crowding, all windows | 6, 16, 36 (383) | 6, 17, 41 (358) | 6, 19, 82 (397) |
| crowding, first windows | 6, 16, 36 (329) | 6, 13, 30 (309) | 6, 19, 82 (342) |

Seed 502's 53 ms is the window that began at 240 s. The slowest calm waits of 502 and 503 came 123.7 to 123.9 s in, during
the dark squad's replay.

| a region's replay, 60 s | seed 511 | 512 | 513 |
|---|---|---|---|
| all that it blocked is decided, ms | 6,176 | 5,360 | 5,703 |
| worst late Violation, ms | 1,845 | 1,442 | 1,322 |
| live wait meanwhile, median and worst of the worst rule, ms | 51, 103 | 39, 82 | 27, 111 |
| decided within 2 s, % | 96.2 | 95.5 | 97.5 |
| cores | 3.61 | 3.48 | 3.37 |

## The final code beside the baseline

Three rounds on the same 16 cores of that machine: `baseline`, 1.8 million events a second, the product at `d8c4ec8`, and
[the peer](peer.md#beside-the-final-code). The judge passed all twelve runs. Waits are the median and worst in ms, of
first windows outside the fault.

| 60 s | jigsaw | budget | crowding | decided within 2 s, % |
|---|---|---|---|---|
| `baseline`, seed 521 | 7, 72 | 11, 161 | 9, 274 | 99.4 |
| `baseline`, 522, n1 killed | 7, 66 | 11, 95 | 10, 321 | 99.6 |
| `baseline`, 523 | 8, 95 | 12, 142 | 12, 277 | 99.5 |
| `d8c4ec8`, 521 | 7, 16 | 11, 161 | 6, 23 | 99.3 |
| `d8c4ec8`, 522, n1 killed | 7, 12 | 11, 23 | 7, 14 | 99.6 |
| `d8c4ec8`, 523 | 9, 51 | 15, 71 | 9, 106 | 99.3 |

Seed 521's budget took 161 ms in both builds. That may be one breach with one cause, but it was not traced.

| 6,000 agents × 300 events a second, 30 s | seed 531 | 532 | 533 |
|---|---|---|---|
| worst live wait, ms | 126 | 142 | 101 |
| cluster; generator, cores | 6.95; 4.07 | 6.90; 3.89 | 6.57; 3.81 |
| decided within 2 s, % | 96.5 | 97.9 | 99.0 |
| late wait after the squad's 7.2 million events, s | 11.9 | 10.8 | 9.7 |
| the generator's lateness, p99, ms | 1,409 | 709 | 500 |

Two more runs of `d8c4ec8` followed. The standard load for 180 s, seed 524, passed: first windows took 7, 28 (jigsaw), 10,
29 (budget) and 7, 20 (crowding), and 99.0% were decided within 2 s. `--rate 400 --seed 534`, 2.4 million events a second,
**failed**: 18 Violations were late, the worst by 19.5 s, with 9.7 cores for the cluster and 4.9 for the generator.
