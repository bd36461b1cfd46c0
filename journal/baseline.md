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
