# A hint asks once, and a total is reported once

## The problem

An urgent frame costs two syncs, several messages and a wake-up on every tier: about 1 ms of CPU. The standard load had 450 a second, for under four new breaches. We counted why, in the agents, on a
throwaway build. All figures here are for 4,000 agents, on a busy virtual machine with two cores for each node, in seconds 40 to 80 of seed 11. The judge passed every run.

| events that were urgent, a second | before | a cell demands an instant | and the zones' changes |
|---|---|---|---|
| in a hot cell | 122 to 209 | 4 | 4 |
| in the 300 ms after a hint, or just after another urgent event | 32 to 42 | 12 to 18 | 1 to 3 |
| in a hot zone | 3 to 28 | 3 to 37 | 0 to 18 |
| first sightings, large emissions and entries, which no hint causes | 54 to 79 | the same | the same |
| **urgent frames** | **256 to 313** | **97 to 128** | **71 to 95** |

## Cells

Two kinds of cell stayed hot for long: one with a jammed agent that was last seen inside, and one whose crowd goes on into the next window. Each made all its agents send twenty urgent frames a second.

A crowd can begin only when somebody enters. So the cell needs each agent's log through the instant of the latest entry, and one event in each later window. That instant is now the hint.

| option | outcome |
|---|---|
| The agent sends two events after a hint, with no change to the protocol | An earlier trial. A second newcomer to a cell that is still hot brings no new hint, and one crowd of 82 took 259 ms |
| The node repeats the same hint | It needs the shard to say when, which is the same change. It also costs two frames where one will do |
| **The hint carries a number that only the rule reads** | Chosen. A greater number asks for more, so hints merge by their maximum on every tier, and a new rule type gets today's behaviour by default |

The number follows the old list of hot places, which is all that a node of 0.7.0 reads. An older agent is sent the old hint. Where a round trip is long, asking after the newcomer would add that trip to the wait, so
those agents are still asked for every piece.

A node calls a link slow if its urgent frames have all come over 12 ms after their stamps. On an overloaded machine that was true of many quick links, and their full cells then caused 200 urgent frames a second,
just when there was no room for them. A robot whose source is a little late would do the same for good. So the node now asks for every piece only *if the agent finds its links long*.

## Zones

We expected the threshold to matter most, and it matters least: a zone spends little time within three seconds of its budget. Most of the zones' urgent frames came from two cases that needed none.
A broken zone was hot for the last second of each window, though its known totals already broke the next. And a zone that had just been broken was hot for the sake of the window before.
A zone's demand is now worked out for each window that is still open, from that window's own lookback.

## Totals

Four in five facts were totals. An agent may hold its emissions for 900 ms, so a second's total grows for two seconds, and every batch carried it again.

A squad now holds a second's total until it is complete, as long as it is under half of the squad's own totals in four earlier seconds. That is the agents' own rule, so the shard can work out the most that is held from what it has.
While that could matter, the zone makes the least demand, which only squads hear. About one zone in six did. Another region's zones are not held, since that demand does not cross a border.

Totals that reached the reports' outboxes fell from 6,400 a second to about 1,500, and the routine reports from 3.2% of the agents' bytes to 2.4%. About 1,100 totals a second are still sent, where 350 would do:
every coverage takes the held ones along, and a squad's markers come one by one.

### A share that was earned later

An independent tester (a model) found that a Violation could wait for the held totals' own time, up to 2.6 s. A burst of 80% of a budget makes its zone hot for two seconds. The shard then finds it cold, and looks again
only when a fact comes. But the burst earns its squads their shares in the third second, so a second burst of 20% was held back whole, and no fact came.

Looking at every zone each second would have left a gap, since a quiet shard's time moves only twice a second. So the least demand now goes by the greatest shares that the known totals will ever earn, the agents' too.
Under steady traffic those are the present shares, so it demands no more than before.

## Weighed and not built

| idea | why not |
|---|---|
| An unsynced tip to the leader, which hurries only a piece that breaks a rule | It puts a round trip before the syncs of every real breach, and the waits come first. A tip would still cost two wake-ups |
| Only a site's last two kinds are urgent | It would spare two in three first sightings, about 25 frames a second. But every agent would need every site's kinds, and three kinds that came together would wait 230 ms |
| Repeated sightings held beyond the coverage | They are now the largest part of the facts. But coverage would overtake state that it covers |

What is left is what no agent can tell from a breach: a first sighting, an entry and a large emission. That is about 20 frames for each new breach, where there were 80 on this load.
