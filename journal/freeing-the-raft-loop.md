# Freeing the Raft loop

**Problem.** One thread of a shard's leader decided each entry, ordered it, decided it again, wrote the ledger, answered queries and encoded snapshots.
A new Violation queued behind all that. It was worst just after a window's end, when every lasting Violation is repeated and every Clear falls due.

**Floor.** A Violation needs one decision of about 0.1 ms, one round trip with a sync, and one hop to the reader: about 1.5 ms on these machines.
The shard's work for 6,000 agents, done once, is about 0.1 core, counting Raft, the ledger and the feed.

## Options

| option | why not, or why |
|---|---|
| Cut all work into slices on the one thread | An urgent entry still waits for a slice at each step, and a ledger's write cannot be cut |
| Run the whole state machine behind a second loop | The feed would then wait for deciding again, and for queries |
| The leader decides only once | Queries and snapshots would see what is not committed ([committed records](committed-records.md)) |
| Commit a window's lasting Violations before it starts | A late event can change them, and a record cannot be taken back |
| Followers only store the leader's records | Built: see below |
| **A small head on the Raft loop, and the state on its own** | Chosen. An entry holds its records, so the feed needs no decider |

The leader's first decision stays on the Raft loop, since a hop would cost every Violation a wake-up. So routine work goes in slices of 0.4 ms,
and up to 16 of them share one message and one sync.

## Deciding again, or only storing

Both were run with 4,000 agents and three kills, once each, on a saturated machine. [The loser](../experiments/members-only-store/README.md) is a patch.

| | each member decides again | followers only store |
|---|---|---|
| CPU of the cluster, cores | 3.53 | 3.36 |
| a new leader's work before it can decide | none | 1,014 ms: 521 to read 700 KB of state, the rest for 48 entries |
| wait after the first kill of a leader | 564 ms | 2,595 ms |

The CPU differs by less than two runs do; a profile puts the followers' deciding at about 0.06 core. The rebuild alone is over three times the 300 ms allowed, so deciding again stays.
Neither run met 300 ms on that machine. With deciding again, a second leader's kill took 3,110 ms, just after another node had come back cold. That was not traced.

## One shard or three

3,000 agents on three nodes, one run each, on a saturated machine. The judge passed both.

| | one shard | [three](../experiments/shard-on-each-node/README.md) |
|---|---|---|
| CPU of the cluster, cores | 1.87 | 2.02 |
| live wait of the worst rule, median and p99, ms | 12.9, 88 | 16.4, 118 |
| bytes into the mission tier, % of the agents' | 5.4 | 6.8 |

The generator's lateness differed by more than the waits did, so only the bytes are firm. A pair at 6,000 agents was void: with three shards the generator fell 8 s behind, and the judge failed the run.
One shard stays, since its Raft loop uses about a seventh of a core.

## One thread or three

[The trial](../experiments/places-on-threads/README.md) gave a leader's real entries to one decider, and to three that each had a third of the places and a thread.
It had 6,000 agents, and the nodes shared six cores of a busy machine. Each cell gives three periods of 20 s in one run. Both sides gave the same number of Clears, to within eight.

| | one thread | three |
|---|---|---|
| CPU for deciding, ms | 514, 601, 467 | 743, 885, 672 |
| an urgent entry: median, µs | 147, 106, 104 | 238, 161, 147 |
| the same: p99 | 848, 1,027, 407 | 2,321, 2,165, 1,717 |
| time in slices of tasks, ms | 551, 830, 346 | 770, 1,013, 435 |

Deciding takes a fortieth of a core, in steps of 0.1 to 0.5 ms, and waking a thread costs about as much as a step. Each thread must also merge all coverage.
Longer slices would suit three threads better, but an urgent fact waits for a slice. So one thread stays. A shard that needs more than a core can be split by `ShardGrowth`.

## The path of one urgent fact

| step | before | now |
|---|---|---|
| the leader reads, weighs and decides it | one wake-up, behind all reports that had arrived | behind at most about 300 facts of them |
| the entry leaves | before the leader's own sync, which runs beside the followers' | the same |
| a follower syncs | three wake-ups: its loop, its syncing thread, its loop | one |
| the leader or a follower learns of the commit | one wake-up | the same |

Routine reports already wait up to 45 ms to share a sync, so rarer syncs had little to give.

**A Violation that carries on** took 7.0 ms: 1.1 to decide, 3.5 to commit and 1.2 in the feed. That code runs once a window, so it is cold, and an entry has up to a hundred records.
The table above rejects committing them ahead, since a record cannot be taken back. Ten milliseconds ahead is another matter. Those records were fixed half a window before, and no order may reach a window that is proved broken.
The contract forbids showing a window before it begins, so each member holds the committed entry until its own clock gets there (`WindowStarts`).
The hold is in `Applier`, before the entry counts as applied. Holding it later was the first plan, but a snapshot taken meanwhile would have counted an entry that its state lacked.

| 6,000 agents, two cores a node on a busy machine, one run each; median ms | before | now |
|---|---|---|
| `commit` of a new breach | 1.1 | 0.9 |
| a breach that carries on | 7.0 | 3.7 |

The first run had the profiler on, so read little into the first row. In the second, a member had each window's entry within 0.5 ms of the window's start. The rest is the feed, at 1.1 ms for 22 records and 3.7 to 5.1 for about 100.

## What is left

Thousandths of a core at 6,000 agents, with the profiler on. No method has over a twentieth of it.

| part | | what would remove it |
|---|---|---|
| deciding, four times | 116 | The leader's second decision is a quarter of that. Its queries and snapshots need committed state, which the draft is not |
| Raft, with its messages and syncs | 105 | Rarer heartbeats would remove a part, but the 300 ms after a kill need them |
| reports and hints on the stripes | 91 | |
| weighing, hints and requests on the leader | 49 | Deciding each report on arrival would need no weighing, but would make an entry of each |
| the ledger, and decoding entries | 41 | |

So the shard's 0.35 to 0.4 cores are nearly unchanged, against a floor of 0.1.

## A window's edge

- A Violation carries no `missing` until its window is overdue. Before that, the list was nearly every agent in reach, for each place and window.
- Squads' reach and emitters' regions are looked up in an index of boxes, where each was a scan.
- A fleet of over 7,500 agents spreads its markers over up to 1 s in place of 0.5, so that about 15 arrive in a millisecond. The gain was not measured on its own.
- While the leader's node is behind, a fifth of a large fleet is unsealed and markers keep arriving late, Unknowns wait for up to 15 s. The lag is then likely the cluster's own, and naming blockers added to it.
  Naming a late squad once was not built: it changes the feed's format, and an earlier trial saved only a third of the work by it.

## Measured

Two cores a node on a busy machine, in the first minute, one run each. The judge passed them all. Trust the medians only.

| 4,000 agents | one thread | head and state |
|---|---|---|
| median live wait of the three rules, ms | 9.9, 9.9, 10.7 | 6.2, 6.2, 8.6 |
| Raft loop of the leader, cores | 0.17 | 0.13 |
| Raft loop of a follower | 0.08 | 0.03 |
| the three state loops together | | 0.14 |

At 6,000 agents, short slices took a lasting Violation's median from 6.8 and 8.5 ms to 5.0 and 8.8, by rule, in a build that had other changes too.
A quiet machine did not confirm that. There the worst rule's median was 4.3 ms before the slices and 5.1 after, and its p99 13.5 and 21. The later run had a kill and many other changes, so the cause is open.
At 15,000 agents that build gave 7.1 and 28 ms; the leader's loop reads reports up to 14 ms late in a window's first 400 ms.

On the busy machine, the slowest hundredth spent its time in the generator, the spool and the disks' syncs.

## What failed

- Late markers alone were first taken as proof that the cluster is behind. But a jam that lifts in part brings them too. With 600 of 2,000 agents jammed on an idle cluster,
  60 others' return put a window's 838 Unknowns at 8.2 s after its end, where 2 s is promised. The hold now also needs the node's own queues to be long, and that run has them all by 2.2 s.
  What the hold gains under overload has not been measured.
- Letters to other regions waited for the commits of whichever draft the member had at the time. A read of the archive can outlast its draft, so a member that led again could have sent
  what it had never committed. They are now tied to their own draft. This was found by reading, and not seen in a run.
- The split was expected to save CPU as well. It moves the work and saves none: each entry is still decided four times.
- Letting the keep-alive thread sleep longer saved 0.003 core and broke three tests of busy members. It was taken back.
- A nearly idle cluster's cost is mostly outside the shard. Raft's heartbeats, the control group and the feed came to about 0.07 core; polling over HTTP to 0.12.

## A departure from a Fixed point

The design says that a report is dropped as redundant only against committed state. The leader now leaves known facts out against its draft. An independent tester (a model) read this, and found it sound:
the entry that carries the rest of the report, and so its acknowledgement, is void unless the draft's earlier entries commit. A repeated report is still acknowledged only from committed state.
