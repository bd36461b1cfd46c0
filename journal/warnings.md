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

Pushing every change at once cost too much. Now a zone is pushed only when it gains 1% of its budget more than usual, or is about to run out. The rest waits up to 3 s.
An agent none of whose sources records first cannot ask, so it is sent no pushes and no far places.

## How many breaches are prevented

`benchmarks/prevention` plays the standard load with every action under `unless_breach`, and compares it with the planted breaches. The aim was 99%. **Collections meet it and budgets do not.**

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

## Cost

These are shares of the nodes' profile at 3,000 agents on a busy machine, not a comparison of two commits. The judge passed each run.

| agents | share |
|---|---|
| the standard load's trace players, which follow nothing | 0.06% |
| all follow, but none can ask | 2.5% |
| all follow promptly, as robots that record first do | 4.5%, which misses the aim of 3%. It was measured before the search for places was made cheaper |

`-Djigsaw.swarm.news=FOLLOW` or `PROMPT` makes the trace players follow, as an agent that cannot ask or as one that can.
