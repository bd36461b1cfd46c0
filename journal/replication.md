# Replicating evidence without a leader

## The problem

An event may be acknowledged and folded only when the same content is synced on two machines. Any
replica may receive any batch, an agent may give two accounts of one number, and any disk may come
back empty or old. A Raft log for each group of squads is the other candidate; it was built as
[an experiment](../experiments/raft-evidence/README.md).

## Against Raft

One 60 s run each at the standard load, with a node killed, and both passed by the judge:

| | leaderless | Raft |
|---|---|---|
| median wait for a breach, by rule, ms | 8.4 to 11.8 | 8.8 to 12.7 |
| p99 of the worst rule, ms | 84 | 98 |
| CPU of the cluster, cores | 5.18 | 5.46 |

Raft was expected to cost clearly more, and did not. It syncs once where this design syncs twice in a
row, which may offset its hop to the leader. The killed node led no evidence group, and the lossy runs
were too short of CPU to rank the two. So leaderless stays for availability and not for speed: behind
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
