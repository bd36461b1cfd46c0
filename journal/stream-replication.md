# Replicating a stream

## The problem

In 0.2.0 each frame became an offer to each peer and two receipts. All three replicas decoded it into objects, and the store
encoded its first event again. An urgent event waited for two syncs in a row. Evidence was resent in four ways: repeated offers,
offers from the disk, live repair and bulk repair. A profile of the standard load gave 0.25 cores to sessions, replication and
reports, 0.21 to the store and checkpoints, and 0.22 to syncs.

[The design](../docs/internals/replication.md) is now one stream for each lane, acknowledged by position.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| When a partner acknowledges | Once it has synced and has heard that the sender has | As soon as it has synced. It would have vouched for content that it does not know to be durable, so read barriers and moves would have to wait for such blocks too. Waiting is nearly free: the sender's word and the partner's sync both take a hop and a sync |
| Which partner syncs at once | The primary, and the other after 3 ms | Both, which is three syncs for two copies. One with no second try, which a paused partner would hold up |
| When to resend | When the partner sees a gap. Probes reveal a lost last block | On a timer, which is what once buried slow peers |
| Conflicts | Exceptions that every acknowledgement repeats | Sending them once. A later acknowledgement would then confirm what a lost one had refused |
| What is stored but not known to be durable | Read from the disk into the replay stream | Leaving it to repair. After all nodes restart nobody knows it to be durable, and only comparing content can tell |
| The store's memory | Batches as they came, joined into blocks for a read or a segment | Joining on arrival, which has every replica's loop walk through every event |
| Where to sync | [On the loop while commits are small and quick](../experiments/sync-on-worker/README.md) | Always on a worker; always on the loop |

The streams have more lines than the offers had, about 1,200 against 620. They have one way to resend and one repair.

## What each step gained

`ReplicationBenchmark` runs three replicas of two stripes in one process, with files and TLS, and without rules, a shard or
agents' sockets. It plays the standard load's 13,400 routine and 450 urgent frames a second, and replays beside that. For this
table folding was switched off, and the offers were made to treat every urgent frame as pressing. Each cell has two alternating
runs on an idle 8-core AMD EPYC virtual machine. CPU covers the loops and the journal's workers, on all three replicas.

| | offers, on the new store | the stream, one repair | on the tick | syncs on the loop |
|---|---|---|---|---|
| standard load: CPU, cores | 1.06; 1.24 | 0.78; 0.80 | 0.87; 0.80 | 0.71; 0.60 |
| allocated for each event, bytes | 1,006; 1,023 | 275; 264 | 299; 293 | 295; 293 |
| urgent wait for the acknowledgement, median, ms | 1.80; 2.37 | 1.25; 1.29 | 1.44; 1.25 | 1.24; 0.98 |
| the same, p99 | 4.9; 6.5 | 4.0; 3.4 | 4.5; 2.7 | 4.1; 3.7 |
| 6 million events durable in, ms | 696; 736 | 396; 394 | 398; 340 | 362; 351 |
| CPU for each of them, compaction included, ns | 590; 581 | 401; 380 | 401; 326 | 367; 356 |
| urgent wait meanwhile, median, ms | 8; 7 | 32; 21 | 26; 26 | 35; 25 |

The tick gained nothing that could be measured, and stays because it replaces three timers. The last row got worse: a replay had
1 MiB under way, and urgent batches shared its long commits. With 256 KiB, no zeros written ahead of large frames, and the
primary's fold switched on (`53168f0`), two runs gave:

| | durable in, ms | urgent wait meanwhile: median; p99, ms |
|---|---|---|
| 480,000 events, three times in each run | 75, 85, 87; 56, 55, 62 | 1.2 to 5.3; 3 to 19 |
| 6 million | 564; 433 | 11 and 7; 40 and 28 |

So the largest replay still holds up live events. It keeps all eight cores and the one disk busy.

`StoreBenchmark` went from 624 and 538 ns an event to 389 and 336, with the same 3.1 bytes on disk. That includes syncs on the
loop, and the old figure includes encoding the batch. Its heap grew from 21 to 58 MB, as two generations' buffers are kept.

A whole cluster is far slower than this path alone. On the same kind of machine, which also ran the generator, the judge passed
these single runs:

| run | result |
|---|---|
| `standard`, five minutes (`53168f0`) | 6.74 bytes on disk for each event and copy |
| `region-replay` with 3,000 agents, seed 662: the worst late wait; live p99 meanwhile | 16.8; 3.8 s on `53168f0`, with four elections. 8.1; 0.9 s on `f4db4ab`. 0.2.0 took 20.2; 1.6 s on another machine |
| 1.5 million events a second (`53168f0`) | 409,000 events for each CPU-second. Compaction took a sixth of the CPU |

The region's profile has no single cause: folding, markers' signatures, the journal, the shard and the compiler each take 0.15 to
0.4 cores, averaged over 20 s.

## The floor

| at the standard load | count a second | unit (estimated) | cores |
|---|---|---|---|
| syncs: two for each urgent frame, one for each stripe's tick | 1,140 | 150 µs | 0.17 |
| messages, sent and received: three for each urgent frame, two for each tick | 1,830 | 50 µs | 0.09 |
| batches stored and settled, on three replicas | 41,000 | 0.5 µs | 0.02 |
| compaction | 360,000 | 25 ns | 0.01 |
| **floor** | | | **0.29** |

The path takes about twice that. Nearly half of the samples are in the kernel, and the rest are spread thinly, as I would expect
of a loop that wakes cold for one urgent frame. The hottest lines are the first reads of an agent's held and durable
ranges. Fewer urgent frames or fewer stripes would gain more than anything that is left inside it. In a replay the largest part is
compaction: 37 to 50 ns for each event and copy by itself, in two passes over the bytes. One pass would save a third, and was not built.

In a cluster of 3,000 agents, an urgent batch was durable at its receiver after a median of 1.1 to 1.8 ms in most seconds, and 1 to
5% of them went to the second partner. In the first second of a window the median was 4 to 5 ms, and the worst wait after the lead-in was 76.

## What failed

- The first generation kept each batch's link to its agent's previous one among the bytes. Following those links took half of a
  compaction, one cache miss at a time. They are now in an array of their own.
- To speed up compaction I read an event's three changes from one 64-bit load, skipped values without a branch, and packed bits
  without a buffer. It took 43 ns an event before and after the first and the last, and no less with the second. I took it out.
- I expected the sweep of summaries to matter, at 18,000 a second. It was about 5% of the loops' samples, and stays.
- A sender gave up on any partner that had answered nothing new for 4 s. After a restart of all nodes on two cores each, partners
  had replays queued for longer, and about 3,000 links were refused and sent their backlogs again. A partner that replies to probes
  is now awaited for 20 s.
- The first four runs at the standard load shared a machine whose load average was about 200. All failed on lateness, with the
  offers (median 30 s) and with the stream (6 to 18 s). At 1,500 agents the one pair of runs there was worse with the stream: 3.5
  against 2.9 cores, and a median of 19 against 14 ms, though its generator also ran 61 ms late against 7. So the stream's gain in a whole cluster was not measured
  by itself. It also syncs at once for every urgent frame, where the offers did so only for one that the fold found to be news.
