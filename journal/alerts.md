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

## A short breach paged nobody

Release 0.2.0 was tried against Alertmanager by counting its active alerts, and never by waiting for a page. A breach of
19 s had resolved before `group_wait` was over, so no receiver heard of it.

| option | result |
|---|---|
| Hold an alert for `group_wait`, 30 s | Not built. It pages only for a group's first alert. Under the default route all alerts share one group, which the heartbeat keeps alive, so the next look is `group_interval` away |
| Ask Alertmanager whether it has notified | Its API does not say |
| Hold for 6 minutes from delivery | Built. Against 0.25 with a route that has only a receiver, the looks came 300 s apart. An alert sent 61 s after one look was paged at the next, 239 s later |

Alertmanager also merges an alert with its earlier self, and keeps the later of two ends that are both in its future. An
end dated by a clock that is one second ahead therefore lost to the ten years of the firing alert. Ends are now dated five
minutes back, or at the start if that is later.

## Flicker, and news after an acknowledgement

Waiting for a quiet spell before every "resolved" gives one incident, but delays the end of every ordinary breach. Reopening
under the old id is prompt, but receivers drop an id and state that they have seen, so the second breach would not page. We
built both halves: the first Clear resolves, a return within two minutes reopens with a new alert id, and only a reopened
breach waits for quiet. Sixty windows with a Violation in every fourth are one incident and two alerts, where they were
fifteen of each.

A first design split a site's breach at the first new collection after a note. That makes ids depend on whether a node has
heard the note yet. The book now only records *when* an incident was last renewed, which follows from the feed, and a note
older than that has lapsed.

## Dead nodes

A node's death is not in the feed, so it has no id that all agree on, and each watcher sees it at another moment. An outage
is numbered by how many ends the route has been sent, which senders already share. These alerts also have to go out when no
shard answers, and 0.2.0 sent nothing then. Only the heartbeat stops now.

## Many consoles

A cache of a second would let a poll see an older state than the feed had shown. Requests are batched instead: each joins
the next run, and runs start at most twice a second.

The state now first came from two scans of its own, beside the one for the status. That tripled the shard's work for each
`status`, on the loop that Violations cross. The status's scan already passes every place's latest run, so it keeps those.

## Too close to call

Two minutes of the standard load had 428 places with a Violation and 117 with a window that was too close. At 52 of those the
window only led into a breach or out of it.

| option | result |
|---|---|
| Treat it as lost evidence of the squad | Not built: it needs an acknowledgement each time, and names no place |
| An incident for each run of windows | An agent that hovers at an edge would raise one every few windows |
| One for each place, which ends after two minutes of Clear and gives way to a breach | Built: 65 warnings beside the 428 critical alerts, each sent only when it is `unknown_after` old |

## One id from several shards

Each node hears the shards in its own order, so "the first record heard" named a squad's incident differently on each. Merging
the feeds by their times would stop all incidents while one shard is away. The outage's start is no better, as two shards can
wait for different agents of the squad. Each shard now has its own part, which follows from its feed alone, and the parts that
overlap are joined whenever the book is read. `lost` had the same fault, which nobody had seen.
