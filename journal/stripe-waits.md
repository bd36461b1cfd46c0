# What an urgent frame waits for, up to its report

A throwaway trace timed each urgent frame at the standard load, on nodes of four cores. The judge passed every run quoted here.

| stage, on a quiet machine, before the changes | median, ms | p99 |
|---|---|---|
| the generator's lateness | 0.2 | 0.6 |
| the spool's sync | 0.6 | 2.2 |
| until a node has read it | 0.1 | 2.9 |
| until it is durable and folded | 0.9 | 5.8 |

A sync takes 0.4 ms, so the median is near its floor. The p99 of a sync is 2.5 ms: three nodes and the generator share one disk. Stripes spend 0.3% of their time in tasks of over 1.5 ms.

## The tail

**No change below was shown to shorten it.** Frames that took 5 to 10 ms from read to fold remain, with no long task beside most of them.

| change | by itself | kept |
|---|---|---|
| The second partner gets an urgent batch after 30 ms and not 3, if the first is the primary | 64 such sends a second became 0 | yes |
| Links are swept in slices, and squads take turns at overdue checks | The poller's long tasks fell from about 105 in 40 s to 31 | yes |
| A squad's markers come within 100 ms of each other | No gain was shown. With 15,000 agents the generator's lateness tripled, perhaps because a squad shares one of its threads | no |
| Background writes sync each 128 KiB, and the journal grows by as much | Alone, 1 MiB held the disk for 1.2 ms and 128 KiB for 0.4. In the cluster, syncs of over 2.5 ms were as many: 793 and 675 with it, 591 without, on a busy host | yes, and worth a quiet run |
| [Turns of 0.4 ms from Linux](../experiments/short-turns/README.md), again | Read to folded, p99: 17 and 30 ms with it, 11 without, on a busy host. Stripes waited for a core as long | no |
| `O_DIRECT`, with or without `O_DSYNC` | 0.53 and 0.58 ms for a sync, against 0.52 | no |

One crowding took 21 ms in every run of its seed. Only a marker proved it at the window's end, and its agent signs none before its next event.

## The replay

**Our wrong guess** was that folding sets its length. Folding took 125 to 160 ms of about 430. Each frame also cost a sync on the loop and five sends. Now frames gather for 2 ms, their sync runs on the worker, and a burst gets
one acknowledgement.

| seed 933, ms | before | after |
|---|---|---|
| all verdicts | 539, 421, 597 | 453; in runs with faults at other times 444, 432, 343 |
| the worst Violation | 198, 178, 204 | 301; 249, 136, 165 |

So the targets are missed. A fold on several cores was not built: it could save at most 100 ms of that. With seed 934, a live Violation 35 ms after the squad's return took 59 to 121 ms in four runs on a busy host, nearly all of it
between read and fold. That is not traced.

## Faults

One run each, and few Violations fall in the moment of a fault. The worst wait in the next 10 s, in ms:

| pause | slow disk | mute | deaf | cut | kill | a kill with 18,000 agents, on a busy host |
|---|---|---|---|---|---|---|
| 30 | 101 | 56 | 442 | 12 | 145 | 2,028 |

The 442 came of [leeway](leeway.md): an eased agent heard that its node was cut off only with its next frame. It is now told at once, which only `HintTest` has shown.

A stripe's parts timed a peer's silence in three ways. All now count the stripe's own ticks, and `Timings` has one time for silent and one for dead. Raft's `KeepAlive` and `Echoes`, and the two watches of disks, remain apart.
