# What the fixes cost at the standard load

0.4.0 (`65e54eac`) and `6fcba4e5` ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. The judge passed all six runs.

```sh
./jigsaw bench --node-cpus 0-3/4-7/8-11 --swarm-cpus 12-31 --duration 50s --fault kill:n1@37s+7s --seed 2701
```

| | 0.4.0 | with the fixes |
|---|---|---|
| live wait, median, ms | 5.51, 4.31, 4.84 | 4.86, 6.15, 5.21 |
| live wait, p99, ms | 13.4, 13.7, 14.0 | 19.1, 28.9, 11.7 |
| worst wait after the kill, ms | 233, 163, 240 | 191, 256, 124 |
| CPU of the cluster, cores | 2.69, 2.34, 2.40 | 2.56, 2.51, 2.50 |
| peak memory of a node, MiB | 1,365, 1,224, 1,267 | 1,435, 1,452, 1,477 |
| bytes into the mission tier, % | 5.59, 5.52, 5.60 | 5.72, 6.07, 6.03 |
| decided within 2 s, % | 99.0, 98.9, 98.9 | 99.0, 99.0, 98.9 |

The host held back the first run of 0.4.0 (65 s of waiting for its CPUs, against about 1 s in the others). Memory is higher in every run, by about 190 MiB, and
two of three p99s are worse. Neither was traced.

`52d79b3b` has the next group of fixes, and was timed in the same way. The judge passed all six runs.

| | 0.4.0 | with the fixes |
|---|---|---|
| live wait, median, ms | 4.57, 4.47, 4.62 | 5.86, 4.90, 5.41 |
| live wait, p99, ms | 12.4, 15.6, 13.5 | 16.8, 12.9, 14.9 |
| worst wait after the kill, ms | 250, 203, 170 | 213, 135, 136 |
| worst late wait after the replay, ms | 331, 509, 539 | 713, 383, 320 |
| CPU of the cluster, cores | 2.50, 2.33, 2.45 | 2.56, 2.50, 2.78 |
| peak memory of a node, MiB | 1,463, 1,332, 1,289 | 1,378, 1,358, 1,482 |
| bytes into the mission tier, % | 5.58, 6.02, 5.57 | 6.06, 6.11, 5.67 |
| decided within 2 s, % | 98.9, 99.0, 99.0 | 99.0, 99.0, 99.0 |

The median is higher in every run, by about 0.8 ms, and CPU by about 8%. The ranges of memory overlap this time.

`46a5c46a` has the third group. The judge passed all six runs, and the host again held back the first of 0.4.0.

| | 0.4.0 | with the fixes |
|---|---|---|
| live wait, median, ms | 5.26, 4.94, 4.61 | 5.63, 6.46, 5.32 |
| live wait, p99, ms | 17.5, 14.1, 19.2 | 12.6, 25.1, 13.3 |
| worst wait after the kill, ms | 229, 216, 210 | 281, 314, 136 |
| worst late wait after the replay, ms | 315, 438, 435 | 502, 333, 479 |
| CPU of the cluster, cores | 2.86, 2.53, 2.75 | 2.90, 3.11, 2.60 |
| peak memory of a node, MiB | 1,398, 1,242, 1,363 | 1,504, 1,535, 1,405 |
| bytes into the mission tier, % | 5.61, 5.73, 5.58 | 6.06, 5.84, 6.00 |
| decided within 2 s, % | 99.0, 98.9, 99.0 | 99.0, 99.0, 99.0 |

The median is again higher in every run, by about 0.9 ms, and so is memory, by about 150 MiB.

`15b85e6c` has all the fixes. The judge passed all six runs.

| | 0.4.0 | with the fixes |
|---|---|---|
| live wait, median, ms | 4.24, 5.07, 4.34 | 4.99, 5.19, 4.37 |
| live wait, p99, ms | 13.2, 15.3, 14.0 | 14.0, 11.3, 13.4 |
| worst wait after the kill, ms | 198, 149, 260 | 235, 194, 175 |
| worst late wait after the replay, ms | 272, 586, 641 | 528, 510, 598 |
| CPU of the cluster, cores | 2.38, 2.54, 2.46 | 2.60, 2.60, 2.48 |
| peak memory of a node, MiB | 1,374, 1,398, 1,274 | 1,631, 1,543, 1,556 |
| decided within 2 s, % | 98.9, 99.0, 99.0 | 99.0, 98.9, 99.0 |

Memory is higher in every run, by about 230 MiB, and was not traced. The other ranges overlap.

## On `field`

`1f4ec863` ran alternately with 0.4.0, on the same idle machine. The judge passed all six runs.

```sh
./jigsaw bench --node-cpus 0-3/4-7/8-11 --swarm-cpus 12-31 --preset field --duration 120s --seed 2712
```

| | 0.4.0 | with the fixes |
|---|---|---|
| decided within 2 s, % of the ideal monitor's 16,748 | 97.8, 97.7, 98.0 | 97.7, 98.0, 97.6 |
| live wait, median, ms | 4.86, 5.04, 5.11 | 7.72, 8.32, 6.92 |
| live wait, p99, ms | 11.9, 50.1, 42.9 | 18.9, 13.3, 13.3 |
| worst late wait after any jam, ms | 18,689, 18,701, 18,698 | 543, 751, 766 |
| CPU of the cluster, cores | 2.99, 3.04, 3.06 | 3.23, 3.05, 3.07 |
| peak memory of a node, MiB | 1,349, 1,252, 1,327 | 1,567, 1,596, 1,442 |

The decided share is unchanged. The median is about 2.6 ms higher, and memory about 225 MiB; neither was traced, nor which fix ended the wait of 18.7 s.

## What these runs leave out

This is all fixes together; none was timed alone. The load has no `agent run` process, so it does not show a robot's new syncs. Each bug's page in `bugs/` has
its cost in availability or format.

## After 0.5.0: committed records, pairs and the rule model together

The standard load for 50 s with a kill, in turn with `16cabc25`, on a machine that ran nothing else. The judge passed every run. No change was timed alone.

| commit, seed | p99, ms | 0.5.0 | median, ms | 0.5.0 | cores | 0.5.0 |
|---|---|---|---|---|---|---|
| `f3d08982`, 3101 | 21.1, 21.5, 15.8 | 13.9, 16.7, 9.0 | 8.2, 6.6, 5.9 | 5.6, 5.3, 5.7 | 3.01, 2.78, 2.87 | 2.72, 2.78, 2.62 |
| `4708308f`, 3102 | 90.6, 24.2, 13.6 | 15.8, 14.0, 14.5 | 8.3, 6.2, 5.0 | 6.6, 5.6, 6.0 | 3.37, 3.14, 2.64 | 2.57, 2.75, 2.78 |

Between the two, `b7b787d6` took routine work out of a Violation's way. These runs do not show that it helped. In the 90.6 ms run the host kept the cores waiting for 339 s, against 1 to 43 s in the others.

## After 0.6.0: all fixes together

`2f77595b` and `6a9469b6` in turn, on a machine that ran nothing else. The judge passed every run.

```sh
./jigsaw bench --quick --node-cpus 0-3/4-7/8-11 --swarm-cpus 12-27 --console --duration 70s --fault kill:n1@45s+10s --seed 4651
```

| | 0.6.0 | with the fixes |
|---|---|---|
| live wait, p99, ms | 42.7, 46.0, 42.0 | 44.5, 41.7, 40.2 |
| worst wait after the kill, ms | 237, 242, 308 | 539, 233, 250 |
| p99 during the replay, ms | 7.2, 12.4, 9.9 | 12.8, 10.7, 15.7 |
| CPU of the cluster, cores | 2.78, 2.83, 2.84 | 3.49, 2.97, 2.66 |
| seconds for which the host kept the cores waiting | 24, 17, 1 | 112, 1, 1 |

`d7b6b3ed` has nearly all the later fixes, and was timed in the same way. The judge passed every run, and the host held none back.

| | 0.6.0 | with the fixes |
|---|---|---|
| live wait, p99, ms | 43.8, 44.5, 43.4 | 40.4, 40.7, 42.6 |
| worst wait after the kill, ms | 254, 333, 262 | 237, 282, 247 |
| p99 during the replay, ms | 8.6, 18.4, 10.0 | 8.6, 11.9, 9.0 |
| CPU of the cluster, cores | 2.69, 3.03, 2.99 | 2.72, 2.89, 3.03 |
| decided within 2 s, % | 98.2, 98.1, 98.1 | 98.2, 98.3, 98.2 |

Two of its three kills caused no election, against none of 0.6.0's, so the waits after the kill do not compare.

`fe584482` has the last fixes. The judge passed every run.

| | 0.6.0 | with the fixes |
|---|---|---|
| live wait, p99, ms | 41.8, 43.1, 42.9 | 42.0, 41.7, 40.4 |
| worst wait after the kill, ms | 317, 194, 237 | 186, 281, 321 |
| p99 during the replay, ms | 7.6, 8.1, 10.3 | 11.0, 21.2, 6.9 |
| CPU of the cluster, cores | 2.62, 2.52, 2.69 | 2.72, 2.77, 2.77 |
| decided within 2 s, % | 98.1, 98.1, 98.3 | 98.2, 98.1, 98.3 |

One kill of each caused no election. The fixes took about 5% more CPU here, which the earlier runs did not show.

## The fixes since 0.7.0

`./jigsaw shares --agents 500 --duration 3h` with seeds 8111 to 8113, at `8b629fdf` and `b95468d9` in turn. Every share and every count of pages was the same in both, to the printed decimal, and no true breach ended as Clear.
The worst hour had 75.0, 76.7 and 76.6% of sites decided, 78.8, 77.4 and 78.8% of zones, and 74.8, 74.8 and 74.9% of cells. That run has no real agents, so it does not show the new doubt about sources.

The simulation's 500 seeds from 31000000000 failed five times at `8b629fdf` and three times at `7581559e`. All were late, and none wrong.
