# What an urgent frame waits for, and what a stripe costs

At the standard load a new breach took 4.7 ms at the median and 12 at p99. Three of its phases have a sync, and each had a p99 of 4 to 7 ms.
We did not know whether that was the disk, the cores, or routine work on the same loop.

Two runs of one build differ by more than most changes gain. So each change was switched on and off every few seconds **within one run,** and judged by all urgent frames,
of which there are 30 times as many as new breaches. "Quiet" runs had an idle 32-core EPYC virtual machine and four cores a node. The others had two cores a node on a busy Xeon. The judge passed all.

## Separating the causes

`perf` recorded every wake-up, switch and disk request for 24 s. A throwaway build timed each task of the stripes.

| cause | measure | 6,000 agents | 15,000 | verdict |
|---|---|---|---|---|
| the disk (quiet) | time busy; time in requests of over 1 ms | 22%; none | 32%; none | **Not the tail.** That was our first guess |
| long tasks (busy Xeon) | share of a stripe's time beyond the first 0.3 ms of a task; beyond 1 ms | 0.8%; 0.05% | | Not the tail |
| cores (quiet) | share of a stripe's time in waits of over 1 ms for a core | 2.7% | 4.7% | **The largest cause that we could measure** |
| | the same for the shard's loops together | 5.6% | 12% | |

A node used 0.55 of its four cores, and its threads still queued. They waited behind the other stripe first, and then behind the compiler and the signature checks.
By those threads' own load, they must have shared a core about half of the time. A thread that wakes there waits for the other's time slice, and the kernel looks at that only every 4 ms.
A low priority does not help, since it changes a thread's share and not its slice.

## What each change gained

| change | by itself | kept |
|---|---|---|
| **Time slices of 0.2 ms** for loops, sync workers and the feed (`TimeSlices`; measured at 0.1 ms) | Quiet: waits of over 1 ms for a core fell by a third for stripes, and by a half to two thirds for the shard. On two cores, a new breach's p90 fell from 7.9 to 5.4 ms in one run, and from 9.9 to 6.0 in another. Quiet, it fell from 9.4 to 8.4, and from 10.4 to 8.6 at 15,000 agents | yes |
| Background threads and the compiler as `SCHED_BATCH`, on top of that | nothing | no |
| The same as `SCHED_IDLE` | a further 40% off those waits | no. They would starve just when a node is behind |
| A shared spool's routine batches wait 40 ms for their sync, not 10 | No gain on the nodes. The larger groups made an urgent event's spool 0.2 ms slower at p90 | no |
| Stores compact at different sizes, so not all at once | not timed | yes |
| [Routine slices give way](../experiments/slices-give-way/README.md) to an urgent frame's tasks | Quiet, from sending to folding: median 1.2 ms and p90 3.0, with it and without. Three busy runs had shown 0.1 to 0.3 ms off the p90 | no |
| Each stripe keeps to every other core; or to one core, with all other threads on the remaining two | Quiet, the same p90: 2.7 ms with no affinity, 2.8 and 3.9 with. A new breach: 7.6, 9.4 and 10.5 | no |

Short slices had been [tried twice before](stripe-waits.md) and dropped. Those trials compared whole runs on a busy host, whose noise was larger than the gain.

**What stands in the way.** With short slices, a quiet run still took 2.7 ms at p90 and 7 at p99 from sending an urgent frame to folding it, against a median of 1.2. A new breach took 7.6 ms at p90 and about 14 at p99,
so the target of 8 is not met. The waits for a core that are left explain about 4% of frames, which is the p99. We guessed that routine slices made the p90, and the trial above says no. It is not traced;
other frames' syncs on the two loops, and the part of a round that travels with an urgent frame, are the next things to time.

## The stripes' CPU

Thousandths of a core for six stripes, with 6,000 agents, from async-profiler over 70 s on the Xeon. The floors are counts times the [unit costs](flat-links.md) with a warm cache.

| cause | a second | took | floor | what it is |
|---|---|---|---|---|
| folding | 7,300 frames | 96 | 40 | 13 µs a frame. Decoding is a sixth, and no rule or check has over a fifth |
| reading and checking polled frames | 7,300 | 75 | 35 | TLS is 16, and the kernel 13 |
| acknowledgements, hints, pongs | about 4,000 | 47 | 35 | two thirds is the kernel, which on one machine includes the receiving |
| storing and settling, three times | 22,000 | 53 | 15 | |
| messages from and to peers and the shard | about 2,300 | 86 | 45 | the bytes of rounds and snapshots, and waking |
| syncs | 450 | 35 | 35 | without a journal, ext4 writes the inode too, so each is three requests |
| acting on the shard's hints and requests | 520 | 26 | 5 | |
| ticks, and reports | 240 | 52 | 15 | |
| the rest, with the profiler and the stamps | | 49 | | |
| **all** | | **519** | **225** | |

Half of the samples are in Java, and 90% of those in fully compiled code. A quarter are in the kernel. The same fold takes under half the time in a loop, so the gap to the floor is cold caches and branch predictors, and it is spread evenly.

| change | by itself | kept |
|---|---|---|
| A new demand searches a list of the held facts' places, and only a demand on agents searches the agents. Both searches grew with the square of the fleet | 26 to about 17. They had been 63 of 1,513 with 13,000 agents, on overloaded nodes | yes |
| The scheduler counts the waiting facts only when it has a backlog to hold | 5 to nothing; 17 with 13,000 | yes |
| Ticks go through lists and not trees, and sessions reuse their sets | within the noise. With the two above, 4% off the stripes, when scaled by the rows that did not change | yes |
| One node's heap in huge pages, against its two peers | 4.5% off its stripes | no: the [experiment](../experiments/huge-pages/README.md) needs a thread that follows the heap |
| A young collection every 20 s on one node, not 4.3 | nothing | no |

**What stands in the way.** The stripes were to halve, and did not. Over half of their time follows the number of frames, at 39 µs for each on its way through three nodes, and no part of that is over a third.
Only fewer frames and acknowledgements would halve it. An agent would then hold its events for longer than the promised second, or find a jam later. Flat records for the fold could win 30 at most, and were not built.
