# The cluster's CPU

The target is 2 cores at the standard load. The cluster needed 5.9 and now needs 3.2 over a 60 s run, and 2.6 once the
compiler has mostly finished. **The target is missed.**

## Result

Alternating runs on 16 cores of an otherwise idle 32-core AMD EPYC virtual machine, whose host has other tenants. The
judge passed all six. The later commit also has the work on waits, including the change from G1 to ZGC.

```sh
taskset -c 0-15 ./jigsaw bench --duration 60s --processes 3 --seed 11    # and 12, 13
```

| | `baseline` | `9e1d97e` | target |
|---|---|---|---|
| cluster, cores | 6.18, 5.34, 5.94 | 3.21, 3.44, 3.07 | 2 |
| the same from 38 s to 58 s | 6.15, 4.90, 5.96 | 2.64, 2.94, 2.48 | |
| of which in the kernel | 2.34, 1.54, 2.21 | 0.74, 0.83, 0.71 | |
| live wait, p99 of the worst rule, ms | 340, 764, 402 | 42, 52, 31 | 25 |
| bytes into the mission tier, % | 73, 64, 69 | 19, 22, 21 | 2 |
| peak memory of a node, MiB | 1,464, 1,410, 1,347 | 1,667, 1,666, 1,674 | 2,048 |
| radio bytes for each event | 23.4, 23.3, 23.3 | 20.3, 20.6, 20.3 | 30 |
| disk bytes for each event and copy | 16.6, 17.1, 16.8 | 17.7, 17.7, 17.7 | 16 |

Disk includes the journals and checkpoints, which do not grow with the mission. With 20 million events instead of 7.7
million (the run under "The highest rate"), it was 11.7.

## Steps

These are single 60 s runs on a machine with a load average of 35 to 110, so the counts say more than the cores.

| step | urgent batches a second | journal threads' wake-ups a second | cores | live p99, ms |
|---|---|---|---|---|
| `baseline`, nearly (the judge failed it: late Violations) | about 2,500 | 3,200, overloaded | 6.45 | 19,172 |
| 1 to 4, and ZGC | 1,000 | 7,000 | 5.97 | 360 |
| 5 (load average 108; worse) | 960 | not measured | 6.39 | 4,296 |
| 6 and 7 | 420, of which 220 sync at once | 2,100 | 5.10 | 99 |
| the same, nodes pinned, on a calmer machine | 400, of which 200 sync at once | 2,400 | 4.26 | 376 |

1. **Zones turn hot later.** At 80% of its budget, a near miss made every emission in its zone urgent for a minute.
2. **Hints go only to agents in a place that has just turned hot.** Trying every session cost 0.19 cores.
3. **One replica speaks, and steady replicas compare logs every 2 s** and not every 50 ms. See
   [report-bytes.md](report-bytes.md).
4. **Less memory is touched for each event.** Places and kept fixes are flat arrays, polygons have a raster, and a batch
   keeps the bytes that it came in. Pieces wait 230 ms on the agent and not 200.
5. **An urgent report gets a Raft entry of its own only if it may break a place or make it hot** (`Triage`). By itself
   this gained little, as hot zones still pressed. After step 7 the Raft threads woke 1,400 times a second, from 6,200.
6. **A sighting that the squad already has is not synced at once.** Of 206 first sightings a second by agents, 28 were
   new to the squad.
7. **Large emissions are left out of the rate that makes a zone hot.** They are urgent anyway. Counting them made zones
   hot at 74% of their budget. In a replay of the trace, urgent emissions in hot zones fell from 443 to 77 a second.

## What is left

`perf` over 15 s of the last step's run, in cores. Its total was 4.35.

| work | cores |
|---|---|
| the stripes' system calls, mostly one read and one acknowledgement for each of 13,700 frames a second | 0.61 |
| folding, on three replicas | 0.65 |
| appending to the store, and the journal threads with their syncs | 0.32 |
| the rest of the stripes: TLS, Netty, offers, receipts, timers, checkpoints | about 1.4 |
| the shard's three members | 0.41 |
| the compiler, 33 s to 48 s into the load | 0.54 |
| garbage collection, signatures, all else | about 0.4 |

So the rest is **not** shown to be the kernel's, the disk's or the cryptography's; the kernel has under a third. Most of
it follows the number of batches, and appears to be cache misses. With 200 agents in a tight loop, decoding and folding
take 0.4 µs an event. With 6,000 on a node, folding alone takes 1.8 µs, spread thinly over the few dozen objects that
each agent has.

Two designs might reach the target. Neither was built.

- **One flat record for each agent** in the fold and the store.
- **Fewer frames.** An agent in a zone sends a frame every 0.3 s, because a piece must leave within 250 ms, hints or no
  hints. Letting it wait a second in a zone that is not hot would halve the frames. A lost hint would then cost that
  second, which weakens the bound.

## The highest rate

The target of 6 million events a second is **missed**, and the limit was not found. Same machine and commit:

```sh
taskset -c 0-15 ./jigsaw bench --duration 30s --rate 100 --processes 4 --seed 11
```

| events a second | judge | cluster, cores | events for each CPU-second |
|---|---|---|---|
| 600,000 | passed; the worst live wait was 340 ms | 5.69, and 6.63 for the generator | 105,000 |
| 1.5 million offered | no verdict within the 165 s allowed | 6.6 in the second half | does not count |
| 2.4 million offered | the same | 7.5 in the second half | does not count |

The generator was already 1.6 s late at p99 in the first of these. The oracle's speed check is close to quadratic on
such dense logs.

## Wrong guesses

- That syncs were the main cost. At `baseline` the journal threads had 0.25 cores and the stripes 3.35.
- That huge pages would help. ZGC keeps its heap in shared memory, and none were in use. Shenandoah, which can use them,
  was no cheaper on 1,000 agents, but that run was too disturbed to count.
- That leaving a cell need not be urgent. After a jam the exit is what proves the stay, so it must lead the backlog. It is
  only 20 events a second.
