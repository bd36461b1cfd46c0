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
| One reader that takes an event from one word; blocks keep their batches, and are packed in one pass | compaction was 21% of the Java samples at 1.5 million events a second | 15% of the nodes' CPU at 6 million, and 10% at 2 |
| That reader, and the speed check by a run's box with no square root for a fix that is dropped | a backlog folded in 206 ns an event, the best of 20 passes | 116, the best of 60 |
| Repeated events are compared as bytes | decoding and comparing them took 14% of the stripes' samples in one replay | not timed alone |
| Unchecked markers have a bound of their own | a squad's 2,400 filled the replay lane's 256 KiB | not timed alone |
| A backlog's urgent frames take the live stream; facts over 1.2 s old, not 3, leave with the next tick | they queued at the primary, and a short jam's pieces waited up to 175 ms | tests only |

The first step has a price. A budget's Violation in the older part of a backlog needs every small emit of its minute, and now comes
when that part is in. With pieces first it would come about a fifth sooner into a replay that is longer.

## What failed

- **The word reader alone gained nothing in the fold's benchmark:** 135 to 180 ns before and after. Decoding is a third of the fold,
  and the bytes are only a third of that. Two earlier tries had found the same. It stays because compaction is nearly all decoding,
  and because it replaced four loops.
- **Wrong guess: the old markers' signatures hold up the verdicts.** The newest marker goes first and seals all before it.
- **Two wrong bounds for a run's box passed the speed check's tests,** whose agents fly at top speed and never fit a box. A log that
  hovers and jumps now catches both.
- **An agent's state was not made flat.** At the standard load the fold is a fifth of the stripes' samples, and fetching the agent's
  state is a fifth of that. One record would so save about 0.04 cores, and put five classes' fields into one array.
- A short run misleads. Its lead-in leaves the dark squad's old links open, so up to 32 KiB for each agent arrives twice.
