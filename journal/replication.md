# Replicating evidence without a leader

This is the design of 0.2.0. Its offers and receipts have since become [a stream](stream-replication.md).

## The problem

An event may be acknowledged and folded only when the same content is synced on two machines. Any
replica may receive any batch, an agent may give two accounts of one number, and any disk may come
back empty or old. A Raft log for each group of squads is the other candidate; it was built as
[an experiment](../experiments/raft-evidence/README.md).

## Against Raft

Two 60 s runs of each side and preset, with 6,000 agents and a node killed, all passed by the judge
([every figure](../experiments/README.md#every-run)):

| | leaderless | Raft | leaderless, lossy | Raft, lossy |
|---|---|---|---|---|
| median wait for a breach, worst rule, ms | 22; 12 | 20; 11 | 68; 61 | 72; 61 |
| p99 of the worst rule, ms | 100; 47 | 196; 56 | 254; 306 | 292; 314 |
| worst wait after the kill, ms | 280; 213 | 275; 391 | 357; 338 | 508; 284 |
| CPU of the cluster, cores | 5.63; 5.28 | 5.89; 5.57 | 5.49; 5.19 | 5.72; 5.48 |

Raft was expected to cost clearly more, and cost 5%. It syncs once where this design syncs twice in a
row, which may offset its hop to the leader. On lossy links the agents' own resends decide the tail.
So leaderless stays for availability and not for speed: behind
the start-up gate, a Raft member that restarts while another is down takes no evidence.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| When to forward | After the receiver's sync. The peer then knows that the event is durable as soon as it has synced, and folds and reports without a further message | Forwarding before the sync overlaps the two syncs, but the peer must then wait to hear from a receiver that may have died |
| What confirms | A receipt for one offer, whose content the peer has compared | Ranges of synced numbers. Two replicas that hold different accounts of a number would each count the other as a copy |
| A repeat | Is offered again like new evidence | Acknowledging from memory, which trusts a peer that may since have lost its disk |
| Who drives repair | The replica that lacks something fetches it | Pushing. Both peers would fill an empty disk with the same events, at their pace and not its |
| Where a log ends, for a query | Ask the peers at each gap and at the end | Reconciling only at start. A third replica lags all the time, and would leave out acknowledged events |
| Checkpoints | One squad at a time, uncommitted reports last | One atomic pause. It is not needed: reports merge idempotently, so saving too many is harmless |

## What failed

The first version repeated every offer that had no receipt after 100 ms, and fetched every range that
a peer called durable, even one that was stored and only awaited its sync. All simulated tests passed.
At the standard load on a 32-core machine that other work had overloaded (load average 49), it fed
its own overload. In 45 s three nodes repeated 519,000 offers for 1.1 million batches, and each
fetched about 0.5 million of its 4.8 million events. Comparing duplicates took 37% of the stripes' CPU
samples, because each comparison decoded a stored block from its start.

Now an offer is repeated only if a later one was answered or it is the latest, repair leaves stored
ranges alone, and a read skips to its first event. `DurabilityTest.slowPeersAreNotBuriedInRepeats`
holds the first change. With 480 agents, a 450,000-event replay, and one node killed and emptied, the
three nodes then repeated one offer, and the emptied node had refilled 818,000 events within 11 s of
the command to start it. That run is smaller than the first, so the two are not a comparison.

## Evidence for the tests

Twelve deliberate faults were put into the squad tier one at a time, among them an offer before the
sync, a receipt before the sync, trusting a restarted peer, no comparison of content, a checkpoint
without its reports, and reconciling with one peer. Eleven failed a test. The twelfth, answering a
roll call before the disk is confirmed, did not, and now has its own.
