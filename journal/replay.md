# Replay, restart and overload

A region's replay took 16 to 19 s and broke promise 4, and so did a restart of the whole cluster. Both had been measured
while the machine was busy with other work. On four quiet cores a node, the unchanged code passed both: 3.5 s for the
region, and verdicts about 10 s after the restart. So the defect was not too little capacity. It was that a cluster which
is short of CPU made more work for itself. The runs below take CPU away on purpose, to find each such loop.

All are single runs of `./jigsaw bench` with 6,000 agents, on pinned cores of one virtual machine with one disk. Other
work on the fold and the shard went on between them, so no row measures one change.

## A region's replay

`--preset region-replay --seed 12`, for 50 or 60 s. *Buried* is the share of the backlog that was in when its median
breach was shown.

| code | cores a node | all decided | worst late Violation | buried | worst live wait | judge |
|---|---|---|---|---|---|---|
| 0.1.0, busy machine | 3 | 15.6 s | | | 5.2 s | failed |
| 0.1.0, busy machine, seed 10, a node killed | 3 | 20.6 s | | | 16 s | failed |
| 0.1.0 | 4 | 3.5 s | 3.4 s | 94% | 886 ms | passed |
| the recent past first, and the remedies below | 2 | 9.5 s | 4.9 s | 19% | 1.3 s | passed |
| also pieces first; a node killed 1.3 s in | 4 | 3.8 s | 1.3 s | 19% | 132 ms | passed |
| the same, with no fault | 4 | 4.5 s | 1.2 s | 27% | 133 ms | passed |
| turns of 2 KiB; under the profiler | 4 | 7.1 s | 2.1 s | 21% | 59 ms | passed |

A live budget window needs the backlog's last minute, which left last. That was the 886 ms. The orders that were weighed:

| order | result |
|---|---|
| The last minute flagged urgent | Tried on the busy machine: 17.5 s against 18.8, and three Violations still late. Two collections came later, as their urgent events now queued with 600,000 others |
| Newest first throughout | Not built. Nothing could be sealed on arrival, so every event would be read twice |
| The shard names the spans that it wants | Not built. It needs a new message to agents |
| **Urgent events, the recent past, older pieces, the rest** | Chosen. The node ranks a frame by its first event's time, so the protocol is unchanged. What goes ahead is read again to be sealed |

The whole replay is slower than in 0.1.0: the order buys early Violations with a second read. In the last run one node
also received nearly all of it, and spent the final 3 s on its 30,000 signatures.

More stripes were not tried: in the first quiet run a node already used 3.4 of its 4 cores. Its stripes spent half their
time in the fold, 15% on the second read and 9% on storing. Signatures took 0.4 cores on their own threads.

## A restart of the whole cluster

`--seed 3 --duration 60s --fault kill:all@15s+10s` on **two** cores a node, with the agents on four. The judge allows 25 s
from the last start.

| code | caught up, after the first start | late Violations |
|---|---|---|
| waiting frames ranked and joined | only after the load had ended, about 50 s | 268 |
| inquiries from memory, patient agents | the same | 362 |
| a fair slice, a bounded tick, no expiry while queued; the shard's log applied in slices | 33 s, under load | 20 |

So half the standard CPU still fails, but it no longer stays behind. On four cores a node, `--duration 70s --fault
kill:all@15s+3s --fault kill:all@29s+10s` passed, and had caught up within 15 s of the second start. On separate machines,
that schedule [still fails](scale.md#faults-and-changes-at-the-standard-load).

The two-core run was repeated on 0.2.0's code, once for each setting of the nodes' compiler. All three failed, and only on time.

| compiler | late Violations |
|---|---|
| the default | 90 |
| at normal priority | 64 |
| `-XX:TieredStopAtLevel=1`, so no profiling and no optimising | 1 |

So most of the lateness goes with profiling and optimising at the moment when there is least CPU. The third setting is no
default, as it would give up optimised code for good. A cache of profiles from an earlier run is the next thing to try.

| loop | seen as | remedy |
|---|---|---|
| After a restart each budget inquiry read its squad's last minute from disk, at live priority | a node's intake fell from 10,000 batches a second to under 10 when the shard came back | Checkpoints keep the events' numbers. Inquiries have their own queue, and slow jobs are charged for their time |
| A replica that was behind compared every agent's ranges every 50 ms | the tick took 36% of the stripes, and the backlog 19% | At most 64 agents a tick. A marker that waits for its events is not polled |
| Deferred work got one slice for each turn of the loop, however long the turn | the backlog got 9% | A slice lasts half as long as it waited |
| Offers that were only queued expired after 4 s, which cut their links | 500 links refused every 4 s | No expiry while the peer answers earlier offers |
| Slow pongs counted as a jam, so agents resent and redialled | one node took in 7.7 million events of a 9-million run | Patience doubles with each resend |
| Slow pongs counted as a slow link, which shrank bursts to 256 bytes | from the code, and in a test | Bursts are timed between two pings |
| Each late live frame was stored, offered and acknowledged alone | from the code | A link's waiting frames are joined |
| The first node back kept most agents for 30 s | 5,000 of 6,000 linked to it | No warm-up after all links were lost. It still gets more than its share |
| A handshake queue longer than 8 s served only callers that had left | 411 of 6,000 linked, for good | Patience doubles, and hellos are checked at full priority |

**A wrong guess:** the inquiries looked like the whole cause, from the counters alone. Removing them changed nothing in the
total. Only a profile of the same run showed the tick.

## Overload

| load | nodes | result |
|---|---|---|
| 6,000 agents at three times the standard rate, for 60 s | one core each | Passed, and kept up by joining batches. Worst live wait 1.7 s, 1.4 GiB a node, no squad waited over 1.1 s. Only 5% of verdicts came within 2 s, and the squad's replay took 39 s |
| 1,500 agents at 240 events a second, for 60 s: about four times capacity | all three on one core, shared with other work | **Failed**: a squad had no acknowledgement for 10.4 s. A link's whole credit was joined into one turn |
| the same, with turns of 2 KiB | the same | Passed. 25% was taken within the 60 s, and 21% of the worst squad's; its longest wait was 4.4 s, and a node's peak 1.4 GiB. Agents sent each event 1.75 times |
| the same, and progress no longer resets an agent's patience | the same | Passed. 22% and 20%, a longest wait of 6.3 s, 1.4 GiB. Each event was sent 1.45 times, but the run was no shorter |
| 6,000 agents at twice the standard rate | all three on one core | **Not finished** in four minutes, so not judged. All agents linked, after 140 s, and memory stayed under 1 GiB, but only 1,000 to 30,000 events a second were taken |

## Open

- Live waits during a region's replay are not within twice the normal. Those that begin 0.3 to 0.5 s after its return take
  27 to 133 ms, and later ones under 60 ms. The likely cause is the generator, in which each thread then makes 55 handshakes
  and first bursts. Its worst lateness was 119 ms, but when that was is not recorded.
- In two of the four runs since 0.1.0 the returning agents were uneven over the nodes, once nearly all on one. The likely
  cause, not yet removed: the proxy holds an agent's calls to all three replicas, so three Welcomes come close together.
  Each makes the live batches in flight late again (`LiveFlights.resume`), even those just sent on a link that works.
  The agent moves, its backlog follows, and it stays away for 10 s or more, which is longer than the replay. The *slowest*
  node gains. On the simulated host, with
  acknowledgements of 80 ms and one node 150 ms slower for a second, that node ended with 39 of 60 agents. Without `resume`
  it had 25, and equal nodes kept all 60 at home instead of 51. That is less than the real run's skew, which was not
  repeated. `resume` is [needed](bugs-found-by-faults.md#an-agent-without-a-standby-waited-on-a-cut-off-node) for a
  link that is really late, so it should be kept to the batches that were postponed.
- The region's replay has not been run with flapping links. A squad's has, in a fleet of 1,000: 1.1 s, and passed.
- The compiler gives way to the stripes, so a saturated node runs its slow first-tier code for half a minute.
- After an outage every agent blocks every place in reach, and describing those Unknowns is over a third of the shard's work.
