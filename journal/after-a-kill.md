# The second after a kill, and moves that gain nothing

## The problem

A kill at 15,000 agents cost 529 to 805 ms, where the target is 300. We traced kills of 7,000 agents on two cores a node, with three cores for the generator (seed 9204, a busy machine), in steps of 50 ms.

| what the stamps and a profile showed | change | seen afterwards, in one run |
|---|---|---|
| The dead node's agents sent all that was unacknowledged at once, and as urgent if it held a piece. Acknowledgements are held for a second, so nearly all of it was durable already | It goes with the agent's next frame, and a piece within 25 ms. It is urgent only if it was so, or is hinted | Urgent frames from 0.1 to 0.4 s after the kill fell from 670 to 24 |
| An urgent batch took 50 to 130 ms to become durable, against 1 to 3. It needs about eight turns of two loops, and each turn had a takeover's slice of 5 ms | A slice lasts as long as the loop spent on other work, from 0.3 to 2 ms | 35 to 70 ms. The cores were full, so the two changes were not told apart |
| The survivors named the dead node to every link, which took a tenth of their stripes' time, and a sixth of the generator's | A peer whose connections have closed is not named, since its agents' links have closed too | Not timed |

The worst waits of two kills went from 615 and 569 ms to 456 and 160. Each kill has only about six waits, and the largest phase of the worst was the generator's own lateness, before and after.

**We had meant to hasten squads with agents in a demanded place.** A standby does not know where the agents of another node are. But a hinted agent's frames are urgent, and now few others are, so the present order does that.

**What is left** on the survivors is folding again what came since the snapshots, and hashing the open window again: 38% of the stripes' time in the first 0.7 s. Their compilers take half as much as the stripes, for code that has never run.

## Moves to a place that is no better

The logs of those runs and of overloads showed three. Each now has a case in `TakeoverTest`.

| move | why it gained nothing | now |
|---|---|---|
| With one node down, one sync of over 100 ms moved all the other's squads to the last node. Waits rose to 607 ms | Nothing becomes durable without that partner's sync | It gets another second |
| A replica that was refilling took over from peers that were slow for a moment | It lacks their evidence, and a replica that folded took no stored blocks | The same. A fold that began from a snapshot also takes blocks |
| Under overload, squads moved between equally busy nodes for a slow disk | A sync's time includes its thread's wait for a core | A standby that is far behind allows 2 s |

## A drain

A drain of one node in four failed on the quiet machine, with 10,000 agents on two cores a node: 11 Violations took over 5 s, and all cores were full from 2 s after the order. Every squad moved at once, and a learner gets even live evidence by repair.
A drain now moves an eighth of the squads at a time, as a rebalance does. In one pair of runs with 6,000 agents on a busy machine (seed 8509), the worst wait fell from 2,492 to 240 ms, and the drain took 20 s for 14. Only the first run had a profiler on.
That is no whole cure, since a rebalance had waits of 9.5 s at that size too. Giving learners the stream was not tried.

## Overload

Three nodes of one core took 1.3 to 1.8 million events a second, and the judge passed runs of 1.1 and 1.4 times that. The generator cannot offer much more, so we took cores away instead, with 2 million events a second offered (seeds 8507 and 8508).

| the nodes share | offered, against 0.6 million a second for each core | taken, million a second | note |
|---|---|---|---|
| three cores | 1.1 times | 1.0 to 1.8 | |
| one core | 3.3 times | 0.1 to 0.3 | |
| a third of a core | 10 times | about 0.01 | A squad had no acknowledgement for 19 s, which fails the run |
| six cores, afterwards | | 3.7 | All was taken in the end, and no node had over 1,230 MiB |

**So the rate does not stay level on starved nodes.** This is harder than the target's case, since a node's fixed costs then fill its share. On one core the stripes had only a third of it, and the compilers, the collector and the shard most of the rest.
A seventh of the stripes' time went on comparing repeats, as agents moved between nodes that were equally behind.

A count of why links ended showed 830 refusals by nodes that took their own stall for their peers' silence, which is mended. It also showed 2,700 calls by agents whose node had stalled for a second before it could say that it was behind.
An agent cannot tell that from a jam, so those remain. They came in the first 15 s only.

## One model of health

Within the squad tier, `OwnHealth` now measures a stripe, one method of `PeerHealth` lists every reason for a takeover, and `Timings` has their times and relations.
We did not merge this with the agents' `FailureDetector`, the control group's `Liveness` or Raft's timeouts. They watch different things in different processes: a link's answers, a minute's silence, and a leader's heartbeats. What they share is their times.

A starved shard had once logged that a peer's reports took far longer. That did not recur in one starved run of 2,000 agents (seed 9205), so its cause is still unknown. The message now gives both times.

## A short backlog stayed with a failing replica

Seed 22000300068 waited 5.1 s for an acknowledgement. We had suspected `Uplink.requeue`. In fact a short backlog went on the live lane without being counted as live, so it was not copied to a healthier link, and waited for the stall's 5 s.

Three more seeds met the 10 s that a handshake has to itself after a restart. That time no longer follows calls that were only unanswered, and it ends once any replica has let the agent in.
After a real restart of all it stays. We thought of scaling it by the fleet's size, but a robot is told only its own row.
