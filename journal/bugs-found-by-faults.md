# Bugs found by faults on real processes

## An agent forgot events that it sent on a closed link

After power loss of all three nodes at the standard load, 1,059 of 20,836,384 events were never acknowledged, and the
places within their agents' reach stayed Unknown. The nodes were idle and the agents sent nothing.

A closing session gave its items back to the backlog, but stayed the active one until a review that was queued behind it.
A sync that ended in between sent its events on the dead session and took them out of the backlog. A failover within 2 s
resent them as live traffic, so only a longer outage of all replicas showed it. Now nothing is sent on a session that is
not open (`SendingTest.anEventThatIsSyncedJustAsItsLinkClosesIsNotForgotten`).

## A queue was taken for a stall

After the same fault, 2 million buffered events took a minute to drain, at times at 33,000 a second with no live load
and the nodes' CPUs full. The nodes had received 13.3 million events where about 6 million were outstanding.

Each of 6,000 agents had its whole backlog within its credit, so it all waited in the nodes' queues. After 5 s without
progress an agent sent it again to another replica, and a repeat costs all three a read and a comparison. Now an agent
leaves its backlog with a replica that acknowledges anything else, and otherwise doubles its patience
(`SendingTest.aBacklogIsNotSentAgainToReplicasThatAreOnlyBehind`). Urgent frames also pass the nodes' queue: before, an
agent's urgent events went first, but then waited behind every other agent's bulk.

## A shard that lost history could give a false Clear

Found by reading. Squads drop facts once a shard has acknowledged them. A shard restored from backup, or started by the
gate's override, asked for a new stream and got full coverage without those facts.

| option | verdict |
|---|---|
| An epoch that the override raises | Misses a restore from backup, which the shard cannot see |
| Refold whenever a stream is unknown | Every restart would read the whole mission |
| The stripe names what it relies on, and the shard checks | Chosen. It covers every way of losing history |

The first version never asked on a machine whose monotonic clock was negative; the simulated host caught that.

## The outbox had no bound

Refusing agents would break the promise that a cut-off region goes on acknowledging, and spilling to disk needs another
format. The evidence is already on disk, so a stripe drops its outbox, keeps its last checkpoint, and folds again from
there when the shard is back. It shares that path with the fix above.

## Not bugs

- Peers' offers on a slow disk were already bounded until their sync. `RepairTest` now holds that.
- On a machine with a load average of 60 to 100, nine runs failed on time alone, with the agents' own lines 8 to 123 s
  late, and one never finished. They were run again when the load had fallen. One run on separate machines started 17 s
  before its live part, with lines 13 s late, and also had two acknowledgements inside jams, probably because the player
  began those late. `bench` now starts over if its nodes use up the lead.

## Open

- While all nodes restart into 12,000 handshakes, their Raft loops miss the 250 ms timeout, and the shard changes leader
  several times in the first 15 s.
- The second fix is not shown to be enough. With 3,000 agents on a busy machine and all nodes down for 15 s, there were 46
  late Violations before it and 4 after, but the machine's load differed and the radio bytes did not fall.
- In a region's replay, the median buried Violation came out only when 99.7% of the backlog was in.
- With three nodes of 4 cores, a partition cost 2 to 4 s, against a target of 1 s. The cause has not been looked for.
