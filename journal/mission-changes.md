# Changing a mission without losing its state

**Problem.** Every tier keys its state by the index of a rule, place or agent. A change must keep that state, give new
places their lookback, and never let a window be Clear under one version and broken under the next.

**Indexes only grow.** A changed place ends and a new one is appended. So the ledger, the evidence store, reports in
flight and old agents need no translation. State moves to the next version by the code that restarts use: write it, and
restore it into a fold or decider of the new mission. The price is that a mission never shrinks.

**Fences without a pending state.** The obvious protocol stores a pending mission, and needs a coordinator to finish or
abort it. Here a fence names a revision of the configuration, and the change can commit only as the next one. Any next
revision therefore settles it, and an abandoned fence is lifted by committing an empty one.

**A move changes names, not replicas.** An event could belong to the squad that its agent was in at the time. That
would split one signed log, and its digest chain, between two replica sets. Coverage is per agent here, so a squad is
only a unit of storage and of roll-ups: the log stays where it began, and roll-ups follow the roster's history. The
price is that moves do not rebalance storage.

**The lookback, exactly once.** At the change, each agent's folded ranges become a debt to the added places. Later
arrivals take the ordinary path. The debt is in the checkpoint with the totals, and totals are not dropped while it
lasts, because a total that started again from nothing would be a false Clear.

**Lost agents.** Holding the shard's horizon for a spool that may never come would grow memory for good. Settling and
forgetting would make an import useless. So windows that only a lost agent leaves open are settled as `lost` and
*reserved*: their state, and their squad's totals, are kept while all around them is dropped. In `AmendedMissionTest`
the state after 600 windows is within 100 bytes of that after 60.

**Known limits.**

- A replica that folds events past a change before it hears of it (two replicas cut off from the control group, or a
  change dated in the past) folds the squad anew, which prevents a false Clear. What it had already reported stays: a
  breach of the old limits, or a sighting by a name that the old version did not know.
- A node that has not heard of a change is refused by the shards, and lists as unavailable only the places that it knows.
- `jigsaw swarm` plays the roster that the cluster was made with.

**Testing.** `simulation/sweep --changes 1` amends random missions twice during a storm, adds agents, and loses and
recovers one. Each window is judged against an unchanging mission, so the oracle knows nothing of changes.
Of the first 300 seeds, three showed the limit on stale nodes above; the check now allows it in an answer that says it is partial.

**Measured**, on three real nodes sharing a busy machine:

| run | result |
|---|---|
| a back-dated week: 9 agents in shifts, two changes, a move, one agent lost on day 4 and recovered at the end | all 25,924 verdicts equal those of `jigsaw check` on each version; 550 were `lost` until the recovery |
| live engine objects on one node in that week | 6,800 on day 2; 29,251 on day 5 with the agent silent; 8,227 and 11,454 on days 6 and 7 with it declared lost. The heap stayed between 29 and 46 MB |
| 1,500 agents at the standard rate; a tenth of all places copied, and 30 agents moved | the judge passed, all 258 verdicts of the copies equal their originals', and no live wait around the change reached 180 ms |
| 900 back-dated agents with 396 battery swaps a minute, each without a link while it is off; 274 end that way | no Unknown; every verdict equals that of `jigsaw check` |
| the same live for two minutes: 450 swaps a minute, 293 off at once | the feed carried no Unknown; all 5,400 verdicts equal those of `jigsaw check` |
| the standard load on 4 cores a node, with a tenth of all places copied | the judge passed; worst live wait 518 ms around the change, 142 ms during a backup, 315 ms while a node was drained |
| the standard load, with a fourth node | the judge passed; worst 635 ms during a rebalancing of 13 s, with the agents' own lines late, and 396 ms in a rolling restart |

That change first cost 1.7 s: 6,000 agents fetched about 200 MB of briefings within two seconds, and their own lines ran
0.8 s late. Briefings are now compressed and paced. A lookback of hours at the standard load has not been measured.
