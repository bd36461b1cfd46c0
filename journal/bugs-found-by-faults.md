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

## An agent without a standby waited on a cut-off node

On three machines, a partition cost 2.4 to 4.0 s against a target of 1 s. On the simulated host it cost under 0.5 s, on the
shard's leader too, so elections, reports and the feed were not the cause. The long waits came once agents had no standby.

An agent calls a new standby 1 to 4 s after it returns from a jam or loses a link, so that a fleet's handshakes spread out.
It kept to that even when its only link was late. A cut-off node answers pings, so the link looked healthy until the node
refused it, 4 s later. Now a late link brings the call forward, and what is late moves as soon as the new link opens.

The worst live wait in ms, over ten seeds each for the shard's leader and for a follower, with six simulated robots
(`March`, as in `LiveWaitTest`) and a fault of 6 s:

| fault | two links | links reset 0.4 s earlier: before | after | another node killed 1 s earlier, and back: before | after |
|---|---|---|---|---|---|
| cut | 241 | 4,011 | 299 | 2,504 | 272 |
| mute | 241 | 4,010 | 299 | 2,504 | 272 |
| deaf | 480 | 464 | 464 | 489 | 489 |
| pause | 241 | 2,003 | 299 | 2,005 | 272 |
| syncs of 400 to 500 ms | 332 | 957 | 293 | 929 | 324 |

| option | verdict |
|---|---|
| A node that hears no peer refuses its agents sooner | Does nothing for a pause or a slow disk, and a short stall of its peers would close thousands of links |
| Always call the standby at once | A returning fleet's standbys would delay its first links |
| Call it when the only link is late, after as long as the last handshake took | Chosen. Handshakes are slow in just such a return |

On real processes, with 1,000 agents on one busy machine, ten faults of 6 s in a row (`cut`, `mute`, `deaf`, `slow-disk`)
then gave a worst live wait of 633 ms. That does not show the fix: three cuts had given 310 ms before it, as few of
that load's Violations meet an agent without a standby.

## Not bugs

- Peers' offers on a slow disk were already bounded until their sync. `RepairTest` now holds that.
- On a machine with a load average of 60 to 100, nine runs failed on time alone, with the agents' own lines 8 to 123 s
  late, and one never finished. They were run again when the load had fallen. One run on separate machines started 17 s
  before its live part, with lines 13 s late, and also had two acknowledgements inside jams, probably because the player
  began those late. `bench` now starts over if its nodes use up the lead.
  On quiet cores, [all the runs then passed](fault-runs.md) at their first try, and found no bug.

## Open

- While all nodes restart into 12,000 handshakes, their Raft loops miss the 250 ms timeout, and the shard changes leader
  several times in the first 15 s.
- The second fix was not enough for a cluster that is short of CPU. [What else it took](replay.md) has its own page.
- The partitions and the capped disk [now take 0.3 to 0.5 s](scale.md#faults-and-changes-at-the-standard-load) on separate
  machines. Much else changed in between, so the missing standby is their likely cause, not a proven one.
- A backlog that an agent has already given to a cut-off node waits there until the node refuses the link, after 4 s.

## A drain left two voters

The independent check's `drain-survivor` had a Violation 12.7 s late. A leader that was being drained handed over. Its successor found it one entry behind,
had no word yet that it was ready, took it for dead and removed it before the newcomer voted. The next fault then left no majority until that node
returned. A leaver now stays for as long as it is heard (`MembershipChangeTest.aLeaverThatIsOnlyALittleBehind…`, which failed before).
