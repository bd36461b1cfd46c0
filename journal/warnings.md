# Warnings, and asking before an action

[The manual](../docs/shift/warnings.md) says what users get. Nothing here is read when a window is decided.

## A warning is a reading, not a record

A roll-up already asked each place for its `usage`, so a warning is that reading with the place's name. Nothing is stored, and a new leader gives the same answer.
`since` is found by asking for the usage at earlier times. A zone drops totals that no verdict needs, so `NearZones` also remembers when it first saw each zone near. A restart can therefore move a zone's `since` later.

Near-limit alerts are numbered from the deliveries that the nodes already share. So a node that takes over the alerts sees which are open, and sends no second one.

## News for agents

| option | outcome |
|---|---|
| Put what is left into the demand that a hint carries | A demand is one number. A budget needs totals that expire second by second, and one large emission can break a zone that no hint has named |
| Ask the shard for each action | A round trip for each action, and no answer in a jam |
| **The agent follows a disc around itself, and is sent news of the places in it** | Chosen. News takes the hints' route and merges by the maximum, as they do |

Each item of news is a lower bound that expires at a known time. The robot's own action adds to it, and newer news raises it. So old news can let a breach through, but cannot cause a refusal.
A refused action is written as an empty line, which uses up its number and causes no doubt.

Pushing every change at once cost too much. Now a zone is pushed only when it gains 1% of its budget more than usual, or is about to run out. The rest waits up to 3 s, except [near the limit](#small-emissions-near-the-limit).
An agent none of whose sources records first cannot ask, so it is sent no pushes and no far places.

### Retraction

A change of the mission that reaches a shard after its start takes facts back, and a maximum cannot fall. Another region's mission may not change, so its copies would stay too high.
So the owner compares what it has told with what it has now. If that is less, it sends the place's news with a time of retraction, and a copy that sees a later such time first empties itself. An agent keeps its own actions.
A leader that fails just then leaves the copies as they are. Revoking a stolen key takes no facts back, so it changes no news.

## How many breaches are prevented

`benchmarks/prevention` plays the standard load with every action under `unless_breach`, and compares it with the planted breaches. The aim was 99%. Collections met it and budgets did not, before the change that the next section describes.

| prevented | 2,500 agents, 200 s, no jams | 2,000 agents, 120 s, 2% jammed |
|---|---|---|
| collection, last piece over 1 s after the one before | 99 of 99 | 40 of 40 |
| collection, within 1 s | 6 of 6 | 8 of 8 |
| collection, one of its robots jammed | | 1 of 3 |
| budget, over 1 s | 38 of 42 | 17 of 18 |
| budget, within 1 s | 43 of 63 | 14 of 24 |
| budget, one of its robots jammed | | 1 of 9 |

Each is one run on a busy machine. The first is from before pushes were made rarer. That change took the second from 15 of 24 to 14, and left its other rows as they were.
We traced the five misses that had over a second:

- Three went over by 0.04% to 0.3%, which is less than the small emissions not yet reported.
- One did not cross the limit, and routine emissions did 2.7 s later.
- In one, five jammed bystanders held 7.3% of the total.

A margin would catch the first kind, but would refuse actions that break nothing. Of the 38 and the 43, 37 and 31 stayed unbroken for the next minute.

### Small emissions near the limit

So a stripe now names the zones that are near an agent which may ask. While such a zone is at its `warn` share, it demands that nothing be held back for a hint, and its gains are pushed.
These are single runs on a busy machine, with 2,500 agents that all ask, 150 s, no jams and seed 7. The last column is from two real robots, one of which emits a little every 50 ms.

| near the limit | over 1 s | within 1 s | bytes sent and received for each event | agents' CPU | oldest emission that was overlooked |
|---|---|---|---|---|---|
| as before | 31 of 32 | 34 of 47 | 11.4 and 9.5 | 153 s | 3 s |
| every piece is urgent, with a push each 100 ms | 32 of 32 | 34 of 47 | 12.9 and 18.2 | 221 s | 0.1 s |
| **the least demand, with a push each 200 ms** | 32 of 32 | 33 of 47 | 12.1 and 14.6 | 192 s | 0.5 s |

We chose the last, since urgent frames delay other verdicts and stopped no more. So few attacks cannot show 99%. The costs are high because this load plants 156 attacks and near misses in 100 zones.

## Cost

These are shares of the nodes' profile at 3,000 agents on a busy machine, not a comparison of two commits. The judge passed each run.

| agents | share |
|---|---|
| the standard load's trace players, which follow nothing | 0.06% |
| all follow, but none can ask | 2.5% |
| all follow promptly, as robots that record first do | 4.5%, which misses the aim of 3%. It was measured before the search for places was made cheaper |

`-Djigsaw.swarm.news=FOLLOW` or `PROMPT` makes the trace players follow, as an agent that cannot ask or as one that can.
