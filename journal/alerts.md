# Who sends an alert

## Problem

An alert must arrive at least once, with one id, through the death of its sender, and a squad's outage must be one alert.

## Options, weighed on paper

1. **Incidents and deliveries in the shard's state machine.** Exact, but every delivery is a Raft entry on the path
   that the live wait depends on, and a squad's outage spans shards.
2. **The control leader sends, and commits a cursor.** Alerts stop whenever control does, and a cursor cannot say
   "this Unknown is now a minute old".
3. **Every node derives incidents from the feed, and senders share the set of what was delivered.** Built. The set only
   grows, so it needs no agreement, and two senders at once cost a repeat.

## What we saw

With a webhook that answers 500 for 30 s and its sender killed meanwhile, the breach and the blockage each arrived under
one id (`OperatorTest`). Against Alertmanager 0.25, on 400 agents: 30 open breaches were 30 active alerts, 34 were
resolved, and it refused none.

## A wrong first idea

The id was to be the place and the first window of the run. Late evidence extends a run backwards and can split it, so
that id would change under an operator's note. It is now taken from the first record *heard*, which the feed's order
makes the same on every node.

## Proofs

A small proof of a Clear would carry only a few signed fixes of each far agent. It needs a second evaluator that
reasons across holes in a log, and we wanted each rule written once. `verify` folds whole logs instead. A Clear among 400
agents after 40 s took 226 KB; the size grows with the mission's age, which is this design's real cost.
