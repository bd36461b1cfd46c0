# Bugs found by the simulation

[The simulation](../docs/internals/simulation.md) was the first thing to run agents, squads, shards, the control group and readers
together under faults. Each part had already passed its own seeded tests, and every bug below lies between two parts.

A seed repeats only on the build that it ran on. CI keeps these seeds, but their schedules shift as the code changes, so
the bugs are also staged by hand where the table names a test.

| # | seed | invariant | what happened | fix | test |
|---|---|---|---|---|---|
| 1 | 2 | `ONLY_FAULTS_STOP_A_PROCESS` | One flipped bit in `data/node/identity` made the node call its own data foreign, and never start again | The mark has a checksum; a damaged one is written anew | `FoundBugsTest` |
| 2 | 429 | `REDUNDANCY_RETURNS` | The placement dropped a node before its shard had removed it as a voter. After a restart it opened no member, and the other two waited at the gate for ever, with every machine up | A node opens a member when that group asks for it, and keeps it while it is a voter | `FoundBugsTest` |
| 3 | 531 | `REDUNDANCY_RETURNS` | A member fetched its ledger only from placed members, while a dropped voter had it. The shard changed leaders 221 times and did not settle | It also asks the voters | as for 17 |
| 4 | 161 | `VIOLATION_IS_PROMPT` | A member that could hear but not be heard got heartbeats and no entries, and told its reader "nothing new" for as long as the cut lasted | It says so only after a recent linearizable read, which all readers share | `FoundBugsTest` |
| 5 | 1478 | `UNAVAILABLE_IS_NOT_ABSENT` | A node whose clock was a day behind thought that no window had begun, so an unreachable shard's verdicts were absent and the answer looked whole | Each place is named as unavailable for at least one window. The run still ends at that node's own time | `FoundBugsTest` |
| 6 | 294 | `ACKNOWLEDGED_SURVIVES` | Two partitions in a row replaced both replicas that held an event, the second before the first newcomer was filled. Acknowledged events were gone, though no disk was lost | The configuration lists unfilled newcomers, and their squads lose no other replica | `PlacementPlannerTest` |
| 7 | 7700 | `VIOLATION_IS_PROMPT` | A cell that was broken in the present window was not hot, so a held-back stay that broke the window before waited for the next marker: 712 ms, inside promise 4 but outside the design's 250 ms | It stays hot while the last window is unsettled and unbroken | `ContinuationTest` |
| 8 | 1015479 | `ACKNOWLEDGED_REPORT_IS_KEPT` | A false alarm: nothing committed was lost. A node restarted over 32 times from one checkpoint, and each start opened a stream. That pushed the checkpoint's stream out of the 32 that a shard remembers, so the shard refused its reports and answered `Forgotten`, which costs a refold | A stream that a new one goes on from counts as recent. An old disk whose checkpoint has gone unused for 32 streams still gets `Forgotten`, which is safe. The seed passes on `5d13aa7` with the fix added | `StreamHistoryTest` |
| 9 | 1070054 | `REDUNDANCY_RETURNS` | Three replacements outran a shard, until the placement named none of its voters. A leader that was to leave would only hand over, and had no voter to hand over to, so the shard never moved | Such a leader first adds a successor and gives it a vote. The seed passes on `5d13aa7` with the fix added | `GroupTest` |
| 10 | 1034275, 1041897 | `VIOLATION_IS_PROMPT` | An agent left a cell and was back in the same millisecond. The shard dropped the new entry as lying within the old stay, so the cell was not hot and the held-back rest waited: 729 and 2,083 ms. Also, only an agent's last stay could make a cell hot, though the middle of an earlier one may be held back | An open stay is dropped only for a later one. Every open stay counts, up to the agent's next. Both seeds, and 1,040,000 to 1,042,999, pass on `5d13aa7` with the fix added | `ContinuationTest` |
| 11 | 1061846, 1071003 | `ACKNOWLEDGED_SURVIVES` | A misread: nothing was lost. Two replicas missed the replacement of one of them, while the third and the newcomer acknowledged events. One took the other's roll as enough, and said that the log ended | One peer's roll counts only once the control leader has confirmed the placement, by a linearizable read | `RepairTest`, `ControlTest` |
| 12 | 2072809 | `NOTHING_IS_DROPPED` | Unknown was right, but named the wrong agent: no evidence was lost and no healthy stream stalled. A cut-off replica's stale view lacked agent 0, and excused the jammed agent 3 by an older fix. The other two views lacked only agent 3. The tie went to the stale view, so the verdict waited for an agent that had been heard in full | Blockers come from the view that names the fewest agents already heard, and only then the fewest in all. The seed passes on `b94792c` with the fix added | `SquadCoverageTest` |
| 13 | 2103664, with changes | `UNAVAILABLE_IS_NOT_ABSENT` | Bug 5 again, for added places. A node whose clock was a day behind named only the mission's first window as unavailable, so an unreachable shard's places that began later were left out | Each place is named for at least its own first window | `AddedPlacesTest` |
| 14 | 2102034, with changes | `VIOLATION_IS_PROVED` | A false alarm. The Violation is true of the logs: three robots were in a cell for two. One had been retired and drove on. The contract counts such events for every rule, and the check's oracle dropped them | The oracle counts them, so a Clear that they break must now be contradicted too | `SimulationTest`, by runs that retire an agent |
| 15 | 2109202, 3010542, with changes | `CLEAR_IS_COMPLETE` | A false alarm. In the first, the agent's sealed fix was 12.7 m from the cell, 1.5 s before the window's end, at 2 m/s with 4 m of position error, so it blocked nothing. It then gave a fix at 10.0 m and lost its fix. Reach from that later fix, with the error allowed anew and 5 m of outward rounding, touches the window's last 112 ms. Both bounds are sound, and the check knew only the looser one, which it took from the product's own `Checker` | The check asks the oracle which losses must block, as the plain runs do | none |
| 16 | 2109245, with changes | `ACKNOWLEDGED_IS_DURABLE` | A false alarm. Node 1 lost power in mid-compaction, and its disk held the event at the restart. `JournalTap` looked for such copies only among the first roster's agents | It covers agents that joined. The seeds of 14 to 16 pass on `b9b778a` with only the checks changed | none |
| 17 | 2001985, 2059539 | `REDUNDANCY_RETURNS` | A shard removed a voter while its other members were still fetching their ledgers, or had a wiped or damaged one. The only whole ledger was then on the removed node, which nobody asked | After a fetch goes unanswered, each retry also asks one more node of the cluster, in turn. A former member answers also after a restart. A voter is removed, and a newcomer gets its vote, only once the ledgers that stay are whole | `GroupTest`, `MissionTierTest` |
| 18 | 3090599, with changes | `VERDICT_IS_FINAL` | **A settled verdict was open again.** The gate waited only for voters. Of two voters and a newcomer, one voter and the newcomer can commit its vote and go on. That voter came back with an older disk, heard only the other, and the two decided anew. The seed was not traced step by step: this schedule was worked out from it, and staged it changes a committed entry | The gate waits for members without a vote too. The seed passes on `8ef1543` with only that | `GroupTest` |
| 19 | 4000147, with changes | `ACKNOWLEDGED_SURVIVES` | **Acknowledged events were lost**, with one disk lost at a time. An emptied node starts from the mission's first version, reconciled the agents that it knew, and counted as filled. The next disk went before it had fetched the log of an agent that had joined since. That was worked out from the seed's faults and the code; the seed passes with the fix | A peer's roll says how large the squad is, and a replica that knows fewer agents starts again | `RepairTest` |
| 20 | 4000004, and 69 more of 400, with changes | `NOTHING_IS_DROPPED` | With two agents declared lost, records went on naming the one whose spool had been found, until the other's was | They are given again without it | `SimulationTest` |
| 21 | 4000768, with changes | `VIOLATION_IS_PROMPT` | A retired agent worked on, and its next event proved a stay in a window whose state was dropped. That window was Unknown for lost evidence, and stayed so | [Late pieces](late-pieces.md) reach such windows too | `BackdatingTest` |
| 22 | 3002239, 3061999 | `VIOLATION_IS_PROVED` | False alarms. A `collect` without a fix was beyond reach of an earlier fix than the last one named, and in the second seed of an agent that was too far outside its area to get back. The oracle knew neither | It accepts both, and demands neither | none |
| 23 | 3142264 | `ACKNOWLEDGED_SURVIVES` | A fault of the simulated disk. A process failed after a held sync, and left a file whose creation was dated in the future, which no sync of the next process covered | Such changes date from the failure | `DriveTest` |
| 24 | 3301399 | `REDUNDANCY_RETURNS` | **A shard lost verdicts to one disk, and never served again.** A member that is fetching its ledger still takes entries, so the leader went on committing. Both followers then adopted a snapshot of the leader's and dropped their entries, and the leader's disk was emptied before either had that part of the ledger | A snapshot holds a state only once a second member has applied as far, and otherwise an older state with the entries since | `GroupTest` |
| 25 | none | `LiveWaitTest` | A leader that could be heard but not hear stepped down after 250 ms, and its followers then waited 250 ms more. The test's two seeds had hidden it: of 40, three waited 500 ms or more on `b9b778a` | It tells them. The worst of 40 is now 300 ms | `LiveWaitTest` |
| 26 | 4800789, with changes | `NOTHING_IS_DROPPED` | **A drain lost acknowledged events.** They were on the drained node and on one that had just lost its disk, and the squad moved before that one had fetched them | A drain or rebalancing moves a squad only once its other nodes say that they have reconciled. A disk that is lost in the second before a move, while the third replica is behind, can still do it | `PlacementPlannerTest` |
| 27 | 3320121, 3320293, 3320347, with retention | `EVIDENCE_EXPIRES` | False alarms. The check wanted evidence to expire up to a marker that a robot had sent before its spool was wiped, and whose events had not all arrived | It counts only markers that are durable with all their events | none |
| 28 | 3342463, with changes | `VIOLATION_IS_PROVED` | A false alarm. Two open orders added the same name with different sensor ranges, and the oracle knows one row for each agent. Judged by the later row, the seed passes | The same name is drawn as the same robot | none |
| 29 | 8072183 | `NOTHING_IS_DROPPED` | **A shard stopped with one machine out.** A node had come back just as it was replaced. It was removed first, though it worked, and one of the two voters left was cut off. A drain passed through the same state | A member that works stays until its replacement votes | `GroupTest` |
| 30 | 1201000007; 303001252 with retention | `NOTHING_IS_DROPPED`, `ONLY_FAULTS_STOP_A_PROCESS` | **A shard stopped.** MicroRaft swallowed a full disk while a follower sent its acknowledgement. The follower stayed mute, and wrote its records twice | The member stops | `GroupTest`, `CommitSpeedTest` |
| 31 | 18, with revocations | `REDUNDANCY_RETURNS` | **A new member waited at the gate for ever.** One that had been closed at once finished recovering later, and took the group's topic back | A member takes the topic as it opens | `GroupTest` |
| 32 | 303000848, with retention | `EVIDENCE_EXPIRES` | Retention met a damaged block and did not report it, so nothing repaired it | It reports it | `ExpiryTest` |
| 33 | 1241001132 | `NOTHING_IS_DROPPED` | Two replicas lost power in mid-handshake, and the agent waited 30 s for them | A shorter bound | `FailoverTest` |
| 34 | 1110100152, with changes | `NOTHING_IS_DROPPED` | A false alarm, first taken for a missed extension of `ends`. The end had moved to before an agent's first window, so it had nothing to mark | No marker is awaited of it | none |
| 35 | 1203001163, with changes | `CLEAR_IS_COMPLETE` | A false alarm. An agent collected a kind that it no longer carried, and its spool was wiped before it sent that | Such an event need contradict nothing | none |
| 36 | 1261004558 | `VIOLATION_IS_PROMPT` | A false alarm. The oracle's limits used a reach without the tolerance | They use it | none |

Working on 2 showed a hazard that no seed reached: a member with an empty disk would found its group with whichever
nodes its placement named, so nodes that had lost or never had the group's log could found it a second time. The
founders are now always those of the first placement, and the nodes placed by now must also answer that they hold nothing.

For 11, the old and new placements have disjoint majorities, so either reads or writes must wait for something. Keeping
the newcomer from counting as a copy until both others know of it would stop a squad that has lost two nodes. So reads
pay: with a peer down, the end of a log needs a control leader. On `5d13aa7` both seeds pass with the fix, though it
shifts their schedules; without it, and with that one answer let through, every replica later gives all the events.

Seeds 1087504, 1096311 and 1097677 were traced on `5d13aa7` in the same way. In each, the node that answered had
placement 1 while 2 was in force, and the first event that it left out was synced on the newcomer and one other replica.
With its answers let through, each seed passes, and every replica gives all the events at the end.

## What remains

Seed 530 lost acknowledged events to an old disk on one machine while another was being replaced. That is two machines
at once: a replica cannot tell an old disk from a restart, and the replaced machine's copy is not taken back when it
returns. About 2% of seeds reach this overlap, and are excused from `ACKNOWLEDGED_SURVIVES` and from progress.

Seed 7200224 with `--retention 1` fails `CLEAR_IS_COMPLETE` on `8bda896`. A retired robot restarted 26 s later, and its
`blind` proved that it had stayed in a cell. The Clears before and after were contradicted, but one was not: two events
of another agent in that stretch had expired two seconds earlier. That is the
[stated limit](../docs/getting-started/concepts.md#contradicted-clears) of a late piece. The check does not know it, and is unchanged.

Seed 7200902 with `--retention 1` fails `VIOLATION_IS_PROMPT` there too, and is open. After a lost spool came in, a broken
budget window stayed Unknown with the cause `expired`. The check excuses that cause, but read a longer run, which names
only its last window's blockers. Whether that evidence should have been kept was not traced.

Four more seeds failed with `--retention 1` on 0.3.0. [Retention](retention.md#after-030) has the fixes.

- 303001214 on `aa74b2f`: an agent crept past a top speed of 0, and the Violation named an earlier fix that had expired.
- 1282000537 on `163afc5` was a false alarm. A marker was acknowledged and not stored, as a later one had sealed its window, which had
  expired. The check now accepts that only if a stored base covers the window and the base's marker is on two machines.
- 351001040 on `86f6fc1`: a squad had left, and its only event on the node was damaged. It was not held, so nothing was erased, and
  each start took it as held again.
- 1295000220 on `1fbfe15`: a segment with a damaged header counted as new, and the binary search for old ones never passed it.

## Sabotage

Random faults alone missed things, and the patches showed where. Two of the first 23 survived 600 seeds at first. Mixed
coverage gives a false Clear only when two replicas each lack another part of one total. A report that is acknowledged
before its commit is made good by the other replicas or by a refold. Both now have an invariant that watches the
messages instead of the verdicts. Bug 6 also needed a staged sequence of faults: 3,000 seeds without it found nothing, and
2,500 with it found it five times.

Bug 18 came up once in tens of thousands of seeds, and its patch is caught by a staged sequence too.

All 38 are caught on `86f6fc1`. `ignore-failed-sync` had come to survive 3,000 seeds, as it showed only if a second copy was then
lost. A copy now stops counting as synced once its journal's sync has failed, and seed 23 catches it.

The table is of the 30 on `0ac9b9a`. The seed is the lowest that failed.

| patch | caught by | seed |
|---|---|---|
| accept-revoked-key | `REVOKED_KEY_OPENS_NOTHING` | 0 |
| acknowledge-one-copy | `ACKNOWLEDGED_IS_DURABLE` | 9 |
| acknowledge-report-before-commit | `ACKNOWLEDGED_REPORT_IS_KEPT` | 0 |
| answer-unreconciled | `ACKNOWLEDGED_SURVIVES` | 1 |
| confirm-before-sync | `EVENT_COUNTS_ONCE` | 0 |
| coverage-overtakes-facts | `COVERAGE_FOLLOWS_STATE` | 7 |
| drop-quiet-facts | `COVERAGE_FOLLOWS_STATE` | 8 |
| expire-named-events | `ONLY_THE_UNNEEDED_EXPIRES` | 0 |
| expire-open-windows | `ONLY_THE_UNNEEDED_EXPIRES` | 3 |
| fold-twice | `EVENT_COUNTS_ONCE` | 2 |
| forget-uncommitted-reports | `CLEAR_IS_COMPLETE` | 11 |
| gate-skips-newcomers | `VERDICT_IS_FINAL` | 194 |
| hold-reports | `VIOLATION_IS_PROMPT` | 39 |
| ignore-failed-sync | `ACKNOWLEDGED_SURVIVES` | 364 |
| mix-coverage | `ONE_REPLICA_COMPLETES` | 27 |
| no-blind-after-restart | `ACTION_IS_LOGGED_OR_BLIND` | 3 |
| no-repair | `REDUNDANCY_RETURNS` | 0 |
| no-time-floor | `NOTHING_BEHIND_A_MARKER` | 4 |
| offer-before-sync | `VIOLATION_IS_PROVED` | 0 |
| outline-stands-still | `CLEAR_IS_COMPLETE` | 3 |
| seal-over-a-gap | `COVERAGE_IS_DURABLE` | 6 |
| second-account-is-a-duplicate | `SECOND_ACCOUNT_IS_REFUSED` | 6 |
| send-before-spool-sync | `NO_NUMBER_IS_REUSED` | 4 |
| show-before-commit | `ACKNOWLEDGED_REPORT_IS_KEPT` | 30 |
| skip-after-checkpoint | `NOTHING_IS_DROPPED` | 2 |
| skip-folder-sync | `ACKNOWLEDGED_SURVIVES` | 2 |
| skip-the-gate | `ACKNOWLEDGED_REPORT_IS_KEPT` | 17 |
| stale-query | `VERDICT_IS_FINAL` | 1 |
| unavailable-is-absent | `UNAVAILABLE_IS_NOT_ABSENT` | 1 |
| withhold-bases | `REDUNDANCY_RETURNS` | 0 |

## Sweeps

| commit | seeds | result | simulated time |
|---|---|---|---|
| `84f054f` | 0 to 4,999 | all pass | 12 hours |
| `a5e29cf` | 5,000 to 24,999 | one fails: bug 7. It passes on that build with the fix added | 50 hours |
| `5d13aa7` | 1,000,000 to 1,099,999 | nine fail: bugs 8 to 11. Seeds 1087504, 1096311 and 1097677 are bug 11 too | 248 hours |
| `b94792c` | 2,000,000 to 2,099,999 | three fail, all in progress and none in safety: 2001985, 2059539, 2072809 | 244 hours |
| `b94792c`, `--changes 1` | 2,100,000 to 2,109,999 | four fail: 2102034, 2103664, 2109202, 2109245 | 85 hours |
| `03ee9f2` | 6,000,000 to 6,017,999 | all pass | 46 hours |
| `03ee9f2`, `--changes 1` | 6,100,000 to 6,101,599 | all pass | 13 hours |
| `03ee9f2`, `--retention 1` | 6,200,000 to 6,200,199 | all pass | 3 hours |
| `8bda896` | 7,000,000 to 7,044,999 | all pass | 116 hours |
| `8bda896`, `--changes 1` | 7,100,000 to 7,103,999 | all pass | 32 hours |
| `8bda896`, `--retention 1` | 7,200,000 to 7,200,999 | two fail: 7200224, 7200902 | 14 hours |
| `311f006` | 8,000,000 to 8,099,999 | one fails: bug 29 | 257 hours |
| `57cb80d` | the same | all pass | 257 hours |
| `57cb80d`, `--changes 1` | 8,100,000 to 8,104,999 | all pass | 41 hours |
| `0e69368` | 8,000 plain, 2,000 with moves, 1,000 with revocations, 300 with retention | all pass | 43 hours |
| `aa74b2f` | 3,000 plain, 3,000 with changes, 2,000 with retention | five fail: bugs 32 and 35, and 303001214 | 63 hours |
| `10cd7eb` | 9,000 plain, 1,500 with retention, 2,000 of each other kind | one fails: bug 33 | 87 hours |
| `5b42025` | 13,000 plain, 2,000 with changes, 4,000 with moves, 3,500 with revocations | one fails: bug 36 | 96 hours |
| `86f6fc1` | 6,000 plain, 1,500 with retention, 2,000 of each other kind | one fails: 351001040 | 79 hours |
| `163afc5` | 15,000 plain, 1,500 with retention | one fails: 1282000537 | 59 hours |
| `1fbfe15` | 15,000 plain, 1,500 each with changes and retention, 1,000 each with moves and revocations | one fails: 1295000220 | 84 hours |

A seed cost 67 ms of CPU in the second sweep, on a machine that other work had overloaded. The aim was 20 ms. The profile
is flat: Ed25519 takes 9%, and no other method more than 5%. What would save most is simulating less, and that was not done.
A second profile, at 71 ms a seed on busy cores, was as flat.

## 60,000 retention seeds on 0.3.0

The earlier sweeps had only 1,500 seeds with retention. Forty times as many found these, besides those of expiry and the gate.

- **A false Clear in a changed rule** (seed 1420303169). A change of a collection rule's kinds makes a new version of the rule, whose
  sites counted as added. A `collect` with no fix that named such a site in the lookback was only doubt there. For a retired agent that
  worked on, the doubt marked nothing, and the Clear stood. A site that keeps its name and shape is now known since it first had them
  (`ChangedRuleTest`).
- **A run hid its causes** (seeds 400800112 and 1400700784). Both looked like missed Violations. In the first, evidence had expired and
  the feed said so; in the second the Violation came 2 ms after the check. In both a query had joined lost windows that had the same
  agents, and showed only the last one's causes. The earlier fix had covered one pair of causes. Runs now need the same causes for each
  agent (`LostRunTest`).
- **A ledger's only copy** (seed 1480101215, one in 56,000). A leader let its snapshot rest on a follower's word that it had *applied* that
  far. The follower lost power before its ledger was synced, came back, and adopted that snapshot at the gate, dropping the entries that
  could rebuild it. The third member was still fetching. When the leader then lost its disk, 221 bytes of ledger were on no machine, and
  the shard never served again. Members now tell each other how far their ledger is *synced*, and followers wait for that word too
  (`GroupTest.noSnapshotRestsOnALedgerThatASecondMemberHasNotSynced`, which failed before).
- **A Violation named expired events** (seed 460208715). A retired agent that worked on fell quiet in a cell. No marker prolongs such a stay,
  so it counted as over and its start expired; the next event then prolonged it. A retired agent's open stay is now kept.
- **Two faults of the check** (seeds 1500302184 and 1500100959). In the first, a robot whose clock had run six seconds ahead was scrapped at 4 s.
  Its wiped spool held events dated after its service had ended, and the oracle took them for the truth. Such an event breaks the agent's
  limits, and can contradict a Clear only if it arrives. In the second, the Violation came 22 ms after the final query: nothing waits for a
  retired agent that works on, so the run did not either. It now waits a second, of the five that are promised.
- **A marker behind later events** (seed 1000004716 with changes). An agent under a sealed `off` needs no markers. It came back, and a change
  then moved the mission's end to before its return. It took the new last window for unmarked, and signed a marker that covered later events.
  No marker is now made for a window before the last event's (`MovedEndTest`). Such a robot counts as finished without one.
- **The simulated robot misdated an action** (seed 5944). A refused, back-dated action took its time from the last action that was answered,
  not from the return that was still waiting for its sync. The agent's `blind` was right.
- Seeds 500005214, 500005745 and 500204115 were the same early query: each had a retired agent that worked on, and passes on its own commit once the
  run waits that second.
- **A Violation that was never shown** (seed 601002133). A zone was added whose lookback reached past a log's base, where events were kept for a lost
  agent. The fold that read the lookback skipped them. When the spool came, another fold counted them, and the total broke the budget. The first fold
  then answered every request for the proof from its own tallies, which fell short. It now reads the store for a span that it skipped (`ChangedRuleTest`).

## The last sweeps of 0.4.0

All with `--retention 1`, which has every kind of change, and half of them with a tolerance.

| commit | seeds | failed |
|---|---|---|
| `8479e795` | 103,200 | 601002133, fixed above |
| `f840ba96` | 115,000 | 700200912 and 1701103691 |

All 39 sabotages were caught at `a58497fe`. **Neither of these seeds is fixed**, and no check was changed for them:

- **700200912.** A zone was added at 37.0 s, with a lookback of 20 s. At 38.3 s one event of that lookback expired, a `blind` between two emissions. The
  zone's Violation is true, but one of its ranges covers that event. The likely cause is a round of expiry that began before the change; that was not traced.
- **1701103691.** A retired agent worked on, and an event of its own after the mission's end proved a stay in the last window. The Violation came about 3 s
  after that event, which is within promise 4 but after the one second that the run allows. A fact that only prolongs a stay may wait, and no marker came to
  take it along.

On `1775937c`, 36,400 seeds of the other four kinds had one failure, which was [the checker's](untraced-waits.md). In plain seed 1800100048, after repeated
losses of power on all nodes, a budget's Violation came 5.4 s after it could be proved.
