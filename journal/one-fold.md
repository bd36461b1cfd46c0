# One fold for each squad

**Problem.** All three replicas folded every event. Keeping two of them quiet took speakers, steadiness (upset from fifteen
places), vouches, reliances, set-aside facts and deferred events, each of which repaired the one before. The open question was
whether a takeover could be quick enough to do without the other two folds.

## Options

| question | option | why, or why not |
|---|---|---|
| what a standby has | nothing but a watermark from the shard | A takeover would read a budget's whole lookback |
| | a snapshot, shipped once its facts are committed | One shard that is down would freeze every snapshot, and the checkpoint with it |
| | **a snapshot with the stripe's open reports** | It is the checkpoint that already existed. A takeover, a restart and a refold became one path |
| how a primary that cannot reach the shard is found | it gives up after a timeout | An election or a slow shard would make all three active |
| | **a standby takes over only once its own probe is committed** | Needs no guess at a commit's time, near or far |
| where hints come from | the fold | See the first failure below |
| | **the frames that a replica receives** | It reads them once anyway, to check them |

Only the chosen rows were built. One thing of the reliances had to stay: a snapshot names the stream positions that it builds
on, because a shard restored from backup may have lost them. They replaced the stream's own `base` too. The first commit
added 1,422 lines and removed 1,072, so the code has fewer mechanisms and is no shorter.

## Against three folds

The other side is [three-folds](../experiments/three-folds/README.md). Runs alternated on 8-core virtual machines that also
ran the generator, for 45 to 55 s from a cold start. The machines' speed varied by half from run to run, which the
generator's own CPU shows, so the calm runs are best compared by the ratio. A rule has 2 to 80 samples in a cell, and
a p99 is its worst. Each cell gives one fold, then three.

| calm, 3,000 agents | cores | cores for each of the generator's | live median, ms | live p99, ms | bytes to the mission tier |
|---|---|---|---|---|---|
| seed 71, before hints were fixed | 2.81; 3.27 | 1.92; 2.30 | 216; 11 | 276; 137 | |
| seed 83 | 2.87; 2.37 | 2.02; 2.21 | 9.6; 5.8 | 78; 74 | 4.9%; 7.1% |
| seed 84 | 1.69; 2.25 | 1.88; 2.08 | 4.8; 6.2 | 16; 56 | 4.9% |

| with faults | worst after a kill, ms | worst after a slow disk, ms | cores | bytes |
|---|---|---|---|---|
| 3,000 agents, seed 81 | 621; failed by the judge | 1,848; failed | 4.80 | 9.8% |
| seed 82 | 752; 449 | 1,541; 3,185 | 4.96; 5.37 | |
| seed 91, three folds only | 211 | 111 | 3.46 | |
| seed 92, squads taken over one at a time from here on | 331; 649 | 1,742; 1,723 | 4.17; 5.00 | |
| 1,500 agents, seed 93 | 102; 110 | 433; 49 | 3.74; 3.89 | 6.6%; 12.5% |
| seed 94 | 65; 36 | 83; 73 | 3.78; 4.28 | 6.4%; 13.6% |

One fold saves 9 to 16% of the CPU when calm, near the 11% that the sketch predicted. At 3,000 agents the faults overloaded
the machine on both sides, so those waits say more of that than of either design. Three folds won three of the four cells of the
lighter runs, once by 380 ms. We took one fold for its CPU, its bytes and its simplicity, and then worked on the takeover.

## The takeover

Its floor is the silence that must pass, 100 to 125 ms, and the work: for six squads of 40 agents we measured 4 to 6 ms of
CPU to restore, 10 to 20 ms to fold what came since, and 3 ms to report.

| step | from the decision to the last squad, after a kill |
|---|---|
| all squads at once, as jobs of the scheduler; snapshots every 5 s (6,000 agents, overloaded) | 0.4 to 3.9 s |
| one at a time, those asked for first; snapshots every 2.5 s; hashing left for later (3,000 agents) | 112 to 361 ms; in another run 56 to 212 |
| slices of 20 ms outside the scheduler, where it had waited behind the notices to agents | 35 to 70 ms |

Those are on nine quiet cores. On the 8-core machines, which a kill saturates, the last step took 70 to 350 ms, and up to 1.5 s in
the worst run. **The bound of 300 ms holds in simulation for six kinds of failure, and is missed on those machines.** These are
all the runs since the last step, each passed by the judge; a cell is the worst live wait in the next 10 s, in ms.

| agents, seed | pause | cut | slow disk | kill | worst of the run, if elsewhere | bytes |
|---|---|---|---|---|---|---|
| 3,000, 101, nine cores | | | 12 | 161 | | 7.4% |
| 2,000, 102 | 348 | 112 | 25 | 198 | | 9.3% |
| 2,000, 103 | 461 | 529 | 32 | 268 | 621 | 9.8% |
| 2,000, 112 | 540 | 82 | 19 | 26 | | 8.6% |
| 2,000, 113 | 596 | 102 | 18 | 31 | | 7.7% |
| 3,000, 114 | | | 205 | 545 | 958 | 5.7% |
| 3,000, 115 | | | 244 | 357 | 1,052 | 6.9% |
| 3,000, 116 | | | 600 | 75 | 1,790 | 6.5% |
| 3,000, 117 | | | 4,791 | 1,993 | | 12.7% |

The waits after a pause came as it ended, while the generator was itself 300 to 700 ms late. Those of seeds 114 to 116 came 8 to
11 s after the killed node was started again, and were not traced. We guessed that it took its squads back too early, and from seed 116
on it waits until it has stopped stalling; the waits stayed. In seed 117 the machine was overloaded from before the kill, and
nodes still took over from each other in spite of the allowance described below.

## What failed

- **Hints were left to the fold**, on the assumption that agents would be on their primary. Most were not yet, and none need be
  after a fault. Crowding's median went from under 15 ms to about 200. No test saw it; the first judged run did.
- **A stream outlived its fold.** A replica that stood down and took over again reported two folds on one stream, and the shard
  would have joined one agent's coverage from each. Found by reading the Fixed points again, not by a sweep. A fold that
  ends now renews its stripe's streams.
- **A takeover waited for markers that never existed.** All windows before a base count as durable. About one retention seed
  in twenty then never sent its coverage.
- **Three folds had been hiding a fault in retention.** The cutter did not report a damaged block, and another replica used to
  make the base instead. Three seeds in 2,000 found it.
- **Overload made every node take over from every other.** Comparing a peer's slow disk with one's own as yes or no was not
  enough, since stalls come in turn. A stripe now allows its peers twice its own recent delay. A takeover that has not reached
  a squad is also called off when the peer is back.
- **Warming the code that restores snapshots**, on a worker, was built and taken out. Cold, it took 5 to 13 ms of CPU; warm, 3
  to 6. We had guessed that cold code was the cause of slow takeovers, and it was the waiting between slices.

## Reports

Coverage, and facts from a backlog, no longer wait for the 175 ms batch, but only for a tick at which the last batch is committed.
The earlier rule, that *all* reports be committed, seldom held under load. Neither change was timed by itself.

The outbox became two arrays in place of nested linked maps. Adding and taking facts was 8% of the stripes' samples in a
profile before, and 3% in one after, at a lighter load. Snapshots, with their shipping and files, are about 4%, and a tenth of what
the stripes allocate. Sending only what has changed since the last snapshot was not tried.
