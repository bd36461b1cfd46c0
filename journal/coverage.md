# Coverage: entries for near agents, an outline for far squads

## Problem

A shard must know, for 3,440 places and any number of open windows, whether some unsealed agent could have reached the
place. The starting design had each replica report "sealed through window W, but for these blockers", with a box around
the squad for the time before that report.

## Options

The first three were weighed on paper, and the second was built.

1. **A report for each squad and window, with a box.** A few bytes. But a replica needs a timer to decide when to call
   the stragglers blockers, so a Clear waits for that timer; and until then `missing` can name only whole squads. Every
   live Violation is of a window that nobody has sealed, so its `missing` would always be that coarse.
2. **An entry for each agent, sent when it changes.** No timer, and `missing` is always exact. It takes 15 bytes for each
   agent, window, replica and shard, which is 27 copies at ten times the fleet.
3. **A set of blocked places for each squad and window.** Simple, but each report during a ten-hour jam would touch
   3,600 windows.
4. **Entries where they can matter, and an outline elsewhere.** Built when option 2 failed at ten times.

## Choice

Option 4, with windows taken out of the computation. Reach only grows, so a blocker's effect on a place is one number:
the first window that it blocks. A place keeps one frontier and the one squad that holds it back, and is looked at only
when that squad reports.

An outline is a box around a squad's anchors, with the oldest of their times. It and the entries are each true by
themselves, so a view may use whichever proves more, and no verdict depends on which was sent. Only the speaker sends
either ([report-bytes.md](report-bytes.md)).

| an agent's entry goes to | why |
|---|---|
| the shard that decides its `limits` | roll-ups by squad and the console's map need every agent once |
| each shard that calls its squad near | to name it as a blocker |
| every shard, while it has strayed | no box holds it |

**The shard says who is near, not the squad.** A squad could work that out from the map. But one replica's word that an
agent has strayed blocks every view until that view seals it, and a replica that never saw the stray would never know to
send the entry. Asking also puts lost agents, mission changes and `scope: fleet` in one place.

| | copies of an entry | coverage, % of the agents' bytes |
|---|---|---|
| 3 nodes, option 2 | 3 | about 2, from the count of copies |
| 3 nodes, option 4 | 1 | 0.7 |
| 9 nodes and 18,000 agents, option 2 | 9 | about 6, likewise |
| the same, option 4 | 2.2 | 1.6 |

With one shard every squad is near, so the gain there is a factor of 3, and the speaker's entries still arrive within a
second of each window's end.

`EnginePropertyTest` holds shards that get only outlines from far squads against the oracle. The sabotage patch
`outline-stands-still` is caught at seed 3.

## Wrong ideas

- We meant to drop a place's state as soon as its windows were settled. That cannot work: a Clear can be contradicted by
  an agent that breaks its limits, and the record must name every event of the joint violation. State is kept until all
  agents' markers have passed it.
- A shard could shrink its snapshot by dropping the entries of a squad that has gone far. But if the squad came near
  again before its replicas had heard, they would not send them anew, and a jammed agent would block from its roster
  position. A snapshot leaves out only entries that were never sent.
