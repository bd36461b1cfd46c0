# Separation: boxes first, fixes on request

A separation rule compares each two agents in a place. Unlike the other types it has no summary that a squad can make alone, since the other
agent may be in any squad or region.

| option | why not |
|---|---|
| send every fix in the place to the shard | 20 facts for each agent and second go through the log and into the archive, though nearly no pair is ever near |
| send only a box for each agent and second | a box proves no Violation, and one of a fast agent is too wide for the Clear that the manual promises |
| **boxes, and the fixes of boxes that come near** | chosen. It costs a round trip before a Violation |

The fixes come back as ordinary facts, and not as a response that the leader holds. So they merge in any order, survive a change of leader, and
cross a border like any fact. A window whose boxes are near and whose fixes have not come is `Undecided`: neither Clear nor settled.
`check`, `verify` and `backtest` have nobody to ask, so their folds send all fixes at once.

A verdict must not depend on which fixes happened to be asked for. Three things keep it so.

- A box is only ever a reason to ask. Once the fixes are there, they alone decide.
- A leg that crosses the end of a window is stated in full, not boxed. The first version boxed it, and the answer for a window then depended on whether the next
  one's first fix had arrived. The test of arrival orders found that.
- An agent with no fix is held against boxes, never against the fixes that some other pair caused to be sent.

A blind or lost agent is within reach of its last fix for two minutes. After that it may be anywhere in the place that it could have got to. The bound
keeps the state that a shard holds, and that it reads back for a late record, to two minutes.

A place is hot by how its agents have just moved. At their top speeds, nearly every place with two agents would always be hot.

A robot of 0.7.0 cannot read the new type. It is told of an occupancy rule with the same places, for which it sends the same fixes as promptly.

## What the tests found

- The fold reuses one view of an event, which has no labels. A late record read through it looked like an ordinary fix.
- A request that crossed a border still named the events of squads on the other side.
- Under no tolerance, a lost fix and a fix in the first millisecond of a lookback left no doubt. The first cure made every doubt a millisecond longer, which cost a window elsewhere. The squad now reports that instant.
- A backlog's lost fixes are joined, and were all held to the fix before the first. Each part now goes by its own. A joined gap keeps eight stretches, so a longer one can still cost a Clear.

## What the bytes are

In the preset with 1,000 agents, the mission tier took 16% of the agents' bytes. Of 44,000 facts about movement, 2% answered a request for fixes, with 7% of those facts' bytes.
Another 4% stated a single fix, as at a window's end, which happens whether or not anybody is near. The rest were boxes of 20 bytes each, so only longer or cheaper boxes can bring the share down.

## Where the CPU went

Holding each new fact against the place's other movements took 15% of the cluster's CPU, on every member of the shard and again in the leader's preview.
`PackedMovements` dismisses nearly all of them in one array. Comparing pairs for a verdict took under 2%, so that was left alone.

Each row is one run of the preset with 3,000 agents and seed 4, on two cores a node of a busy machine, with a profiler attached.

| | cores | p99 of 128 new breaches, ms | bytes to the mission tier |
|---|---|---|---|
| before | 2.76 | 395 | 16.6% |
| **packed** | 2.29 | 43 | 18.3% |
| not packed, each box held until its second ends unless the place is hot | 2.51 | 772 | 14.2% |

Holding boxes was dropped. It saves little, and an approach that nobody foresaw then waits for up to a second.
Breaches in the run's first instant took 1 to 2 s in all three, and count as carried on.

The fix at a window's end is still stated although nobody is near. To box it, a request would have to find the marker that ended the leg.

With 6,000 agents on the same cores the judge passed, but took three minutes. The generator fell behind, so that run's waits say nothing.
