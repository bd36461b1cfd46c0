# Weighing and lifting doubt

## The problem

Any lost fix or `blind` made every place in reach Unknown for good. With a lookback of six hours, one reboot a day near a site was enough. See `shift-shares.md` for the figures.

## Options

| option | why not, or what it costs |
|---|---|
| Leave a blind's windows open until `recovered` comes | Most never get one, so a place would never settle |
| Let the squad work out what is left of each doubt | It knows neither the places' room nor, under retention, the old events |
| **Keep each doubt beside the place's facts, as a spell, and weigh it whenever a record is made** | Chosen. A settled Unknown can be decided later, and spells go to the archive, which never expires |

A piece with no fix is weighed by the code that weighs the tolerance. A later fix or a `recovered` is a *lift*, which takes times out of spells. Spells and lifts merge in any order, so replicas may repeat them.

A lift counts only once one replica's coverage shows it sealed. For a budget that replica must also have whole totals, since a shard keeps the largest of the replicas' totals and not their sum.

## Wrong guesses

- That a held window's proof could be dropped by its key. The property tests found a false Clear.
- That a spell for each agent and place is affordable. 500 late starters near 2,000 sites made 2 million spells, filled a heap of 1.3 GB, and left the shard Unavailable. Now a crowd beyond 16 agents, or 32,768
  divided by the rule's places if that is more, shares one span that nothing lifts. The same load keeps `status` available, and the ledger grows by 0.3 MB a window. Who is beyond the bound depends on the order of arrival.
  One list of doubts for each shard, which places look up, would need no such bound.

## What stays Unknown

- Doubt that a release up to 0.5.0 stored.
- Only the first fix after a `blind` narrows it, and not one that the agent was too slow to reach.
- An unreadable late record voids that agent's later `recovered` events, for the time before it. If its time cannot be read, no fix is possible: it stands for a forbidden action within the blind in one history, and for a harmless one in another, and the log is the same. If its time can be read and is later, that is an open bug (`LiftedDoubtTest.unlessThatRecordIsOfALaterTime`).
- A late emission in a second whose events have expired is counted as an upper bound.
- Beyond 128 of one agent's lost fixes at a place, the older ones are joined. Blinds are [bundled](bugs/short-blinds-fill-the-heap.md) instead.
