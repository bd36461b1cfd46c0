# The cost of an event

## The problem

0.3.0 carried 3 million events a second at 454,000 for each CPU-second, and took 500 to 600 ms over a squad's backlog of 480,000.
The targets are 6 million at 1.5 million, and 300 ms. Compaction took a sixth of the CPU.

## Where a replay's time goes

Each step was counted in buckets of 20 ms from the link's return, with the agents' own library and 2,000 to 6,000 agents.

| ms after the return | step |
|---|---|
| 0 to 60 | about 110 handshakes for 40 agents, as the calls to all three replicas get through together |
| 40 to 240 | all of the backlog is stored twice and acknowledged, mostly by the two replicas that do not fold |
| 60 to the end | the primary's one thread folds it, with 45 to 70% of its time |
| 40 to 100 after the last seal | the shard decides some 7,000 windows |

So transfer, credit, syncs and signatures are not the limit. The fold is: 116 ns an event once it is compiled and alone on a core,
but 330 to 500 in a node's first minute, while the optimising compiler takes another 0.5 s of CPU for code that only a backlog runs.

The trace also showed that **450,000 of the 480,000 events were read twice**. Agents sent a backlog's pieces ahead, and what goes ahead
cannot be hashed on arrival. But any emit in a zone and any fix in a cell is a piece, so that was nearly all of it.

## Each step

Times are from shared virtual machines, whose runs differ by a third. Counts are firmer.

| step | before | after |
|---|---|---|
| Pieces go ahead only if they are at most a quarter of the backlog; a gap of up to 4,096 events is read back at once | 450,000 events read twice | 75,000 to 120,000 |
| One reader that takes an event from one word; blocks keep their batches, and are packed in one pass | packing a generation took 74 ns an event at 1,000 events a second, and 138 at the standard load | 38 and 93, for the same bytes |
| That reader, and the speed check by a run's box with no square root for a fix that is dropped | a backlog folded in 139 and 151 ns an event, the best of 40 passes | 112 and 132 |
| Repeated events are compared as bytes | decoding and comparing them took 14% of the stripes' samples in one replay | not timed alone |
| Unchecked markers have a bound of their own | a squad's 2,400 filled the replay lane's 256 KiB | not timed alone |
| A backlog's urgent frames take the live stream; facts over 1.2 s old, not 3, leave with the next tick | they queued at the primary, and a short jam's pieces waited up to 175 ms | tests only |
| G1 for a dense generator. The parallel collector only grew its old generation | pauses of up to 1,370 ms; lines 2.0 s late at p99 | 65 ms; 0.5 s |

The first step has a price. A budget's Violation in the older part of a backlog needs every small emit of its minute, and now comes
when that part is in. With pieces first it would come about a fifth sooner into a replay that is longer.

## Whole runs

Each is one run that the judge passed, with `--quick`, and includes other work of the same day.

| run | result | target |
|---|---|---|
| 6,000 agents at 1,000 events a second for 30 s, all on 16 cores | live p99 534 ms, worst late Violation 2.3 s; 6.3 cores, so 953,000 events for each CPU-second | 5 s; 1.5 million |
| a squad's replay, 3,000 agents | all verdicts 476 ms; Violations 188 | 300; 150 |
| the same with 6,000 agents, and a generator that was 82 ms late at p99 | 734; 363 | |
| a region's replay, 6 million events | 2.8 s; live p99 meanwhile 377 ms, with the generator 328 late | 2.5 s |
| 18,000 agents on three nodes of 4 cores, through a kill | live p99 246 ms, worst after the kill 1.6 s; 2,092 MiB a node | 30,000; 50 ms |

The first figure leaves out the 24 million events that the dark squad replays, but not their CPU. An earlier run took 8.7 cores: 4.1 in
the stripes, 1.4 in compaction, 1.0 in the collector and 0.7 in the compiler. With one node down each survivor has a link from every
agent, and no machine at hand allowed a process more than 20,000 open files. So 30,000 agents were not run.

## Overload

Three nodes of one core each kept up with 2,000 agents at 1,000 events a second. They were then offered 6,000 such agents for 60 s.

| bound on a lane's waiting frames | handshakes | longest wait of a squad | taken in the 60 s | a node's peak | judge |
|---|---|---|---|---|---|
| 32 MiB | 64,925 | 15 s | 9% | 1,391 MiB | failed, for that wait alone |
| 128 MiB | 4,953 | 6.5 s | 15% | 1,370 MiB | passed |

The credit that a stripe had granted was more than it had room for, so it refused links that kept to their credit. They called again and
got more. In a pair of runs that differed only in the bound, 29,467 such refusals became none. An overloaded cluster still takes less
than one that keeps up: 0.9 million events a second, and 1.5 while it drains. Three nodes that shared two cores failed on a wait of
10.25 s with only 2,000 agents, while their compilers still had a low priority. That run was not repeated to its end.

## What failed

- **The word reader alone gained nothing in the fold's benchmark:** 135 to 180 ns before and after. Decoding is a third of the fold,
  and the bytes are only a third of that. Two earlier tries had found the same. It stays because compaction is mostly decoding,
  and because it replaced four loops.
- **Wrong guess: the old markers' signatures hold up the verdicts.** The newest marker goes first and seals all before it.
- **Two wrong bounds for a run's box passed the speed check's tests,** whose agents fly at top speed and never fit a box. A log that
  hovers and jumps now catches both.
- **Keeping a backlog's syncs off the loop** gave 495, 769 and 755 ms against 476, 638 and 799, and longer live waits in all three
  pairs. I took it out.
- Forcing the compiler to inline the path of an event gave 117 and 114 ns against 112 and 132.
- **An agent's state was not made flat.** At the standard load the fold is a fifth of the stripes' samples, and fetching the agent's
  state is a fifth of that. One record would so save about 0.04 cores, and put five classes' fields into one array.
- A short run misleads. Its lead-in leaves the dark squad's old links open, so up to 32 KiB for each agent arrives twice.
