# Checks that changed after 0.1.0

When a fault test fails, the system is fixed. A test that is itself wrong is replaced by one as strict, and a model that
did not write the change reads it. This is that reading. It covers the whole diff since `b9b778a` of the existing tests, the
simulation, the judge, the generator and the benchmark. Changes that only follow a new signature or add a case are left out.

| check | change | verdict |
|---|---|---|
| `EvidenceQuery` | takes `expired` for acknowledged events | **Too loose:** it did so in any run. It now needs a retention order, and a base that covers them |
| `ChangeHearing` | excuses a missed Violation with the cause `expired` | **Too loose:** also where no `ExpiryWatch` ran. Now only with retention |
| `ExpiryWatch` | excuses that cause for an added place | **Too loose:** in all its windows. Now only where the lookback precedes the place |
| oracle's `Limits` | accepts, and never demands, a breach for a collect without a fix beyond reach of any earlier fix, or of the way back to its area | Follows from the contract's reach. **Slightly loose:** with no position error it accepted a site in range. Fixed |
| `ChangeHearing` | counts a retired agent's later events | Stricter |
| `ChangeHearing` | takes doubts from the oracle, not from the product's `Checker` | More independent. It gives up reach's rounding margin, which the contract allows either way |
| `ChangeHearing` | reads an agent's row from its joining | Right: the earlier row never applied |
| `ChangeHearing`, `ChangeRun` | of a wiped spool, only the acknowledged part can demand a Violation or an end to `declared_lost` | Right. Clears are still held against all of it |
| `ExpiryWatch` | demands expiry only up to markers that arrived whole | Right: nothing else can be sealed |
| `RandomChange` | one robot for one added name | A narrower draw. The oracle cannot judge a sensor that changes, so no run covers that |
| `Storm` | a third staged schedule shares one slot | The older two run a third less often. Accepted then. Each now has one severe run in 16 again |
| `Cluster.replacements` | counts audited replacements, not placements | Stricter: a drain excuses no loss |
| `JournalTap`, `ReportTap` | cover joined agents and outlines; expired numbers are no copies | Stricter |
| simulated disk | a failed process's changes are covered by the next one's syncs | Right: a real `fsync` covers the file |
| `SimulationTest` | 12 seeds with changes became 32 | A superset, though the new orders alter each seed's schedule |
| `ReportingTest` | quiet replicas never send a vouched fact; the window is filled through three nodes | The design changed. A new case demands the fact when the shard lacks the speaker's; the overflow's assertions are the same |
| `RecordingTest` | a jam of 2,400 s, not 900 s | Smaller records need it to outgrow the first allocation. Same assertion |
| `StoreModelTest`, `DurabilityTest` | lower bounds on size and on batches | Stricter |
| `NodeBackupTest` | restores an archive, not a copied folder | Same assertions, and one more |
| `VicinityTest` | deleted with its class | `SpeedCheckTest` holds the replacement against all pairs |
| oracle's `Track`, `AgentLog`, `Pieces` | a pivot's short cut; compact contents | Exact, by the triangle inequality. It shares that idea with `SpeedCheck`, but no code, and `GroundTest` holds it against all pairs |
| black-box checker | rewritten to judge the standard load, with more scripts | The same faults, deadlines and margins. **Too loose** in one point: it no longer noticed evidence out of order. Restored |
| black-box `progress` | skips a fault in which jammed agents surely block every place | Right: the contract forbids those Clears. A history with no case still fails |
| `NewUserTest`, `ProtocolExamplesTest` | expect the new question of `import`; compare frames by fields | As strict |
| generator | faster | The same load: with 240 agents, six presets give the same files as 0.1.0, byte for byte |
| player | from 100 events a second, hands an agent 50 ms at once | The standard load is untouched. Waits count from the trace's time, but **it lowers the cost of an event**, so a figure at such a rate must say so |
| bench's audit | reads long logs in their signed form | The same comparison. It no longer exercises `evidence` for them |
| bench's bytes into the mission tier | counts the live part only | Fair, and the total is still printed. **Not comparable with 0.1.0's figure** |
| `GroupTest` | two cases staged a working member's removal before its replacement voted | One was as strict. The other was **too loose**: it passed with the ledger's safeguard off. It now also pauses the leaver |

## What no check covered

`ReleasedDataTest` passed while an upgrade rewrote the feed. A restart decides the entries since the last snapshot again,
and three changes to the decider gave other records for 0.1.0's entries: another order of chores, remembered spans of
doubt, and forgetting at ended places. Answers stayed the same, but cursors moved, and members with different snapshots
wrote different ledgers. A real cluster showed it after a backlog.

To find all causes, 0.1.0's simulation recorded 12,699 shard logs with the ledger's hash after each entry. This version
replayed them, from the start and from snapshots: at least 14 differed, and none does now. `ReleasedLogTest` keeps one for each
cause. Entries that change the mission carry no version, so chores that are done within one follow today's rules; no
log showed a difference from that.

**Any change to what `Decider` writes, or when, must leave the entries of earlier releases as they were.**

## After 0.2.0

The same kind of reading, of the existing tests and the simulation from `3022f9a` **up to `d9d9e16`**. No time limit was
raised, and no workload was made smaller.

| check | change | verdict |
|---|---|---|
| the simulation's `Robot.spans` | excuses an unlogged action after an `off`'s `until`, up to the next event | **Too loose** at `d9d9e16`: such an action is hidden with no `blind`. Only an `off` with no `until` promises that |
| `ScenarioTest` | accepts every `too_close` Unknown | Was **too loose**: it had no bound. It now makes the old assertion, with `tolerance: none` |
| sabotages `no-blind-after-restart`, `no-time-floor`, `show-before-commit` | the code moved | **Dead** at `d9d9e16`: two do not apply, and the third calls a signature that is gone |
| `SimulationTest`'s seeds that found bugs | same numbers, but storms and changes are drawn differently | **Weaker:** a seed need not replay the schedule that it found |
| `ChangeHearing`, `ExpiryWatch` | with retention, a broken Clear may be marked as in doubt instead of contradicted. The pieces of an agent that left and then broke its limits may meet expired evidence | Looser, but only with retention, and the Clear still must not read as all-clear |
| the simulation's `Robot.finished` | excused all unacknowledged events once the mission's end had moved | Was **too loose**. Now only those after the end |
| `MissionChangeTest` | took any lines for a re-enrolled log's one | Was **too loose**. Now one position, beside `blind` |
| `ChangeHearing`'s doubt | skips agents whose limits were broken or lowered, and presence after an agent has left | Stricter on the whole: one breach used to switch the check off for all agents |
| `DiskLosses` | excuses a loss only when a move gave up a disk | Stricter |
| `Storm` | each staged schedule runs in 1 of 16 runs, not 1 of 24 | Stricter |
| `PlacementPlannerTest` | two cases removed | `StewardTest` and `MoveTrackerTest` hold both rules for moves by epochs |
| `ControlTest`, `RepairTest`, `ExpiryTest` | follow moves by epochs | As strict. A leaver first says `BUSY`, and `WRONG_NODE` on the next call |
| `DurabilityTest`, `RepairTest` | count rewinds and messages in place of offers and batches | The same waits and loads. The counts are of a new protocol, and do not compare |
| `OperatorTest` | no longer checks that Clear turns grey without a feed | `ConsoleTest` checks that with two nodes down. Nothing checks the words "No feed for" |
| `IncidentBookTest` | a split breach lies 20 windows further off; a lost case has the cause `blind` | Right: closer breaches are now one incident, which has its own test |
| `SwissSkyTest`, `Week`, `ClusterCommandsTest` | say `tolerance: none` | The same verdicts as before. They say nothing of the default |
| `AmendedMissionTest` | lets the fold catch up before it decides | As strict on the answer |
| `TraceTest`, `VehicleTest`, `LineFeedTest`, `FaultProxyTest`, `HttpApiTest`, `NewUserTest` | follow new behaviour or signatures | As strict |
| `DisasterTest`, `FloodTest`, `FaultsTest` | tagged `slow` in place of a switch | The same cases, which CI now runs |

## While the data path was rebuilt

A second model read on from `d9d9e16` **up to `d26e295`**: the existing tests, the oracle, the judge, the simulation, the
benchmark and the black-box checker. No seed was dropped, and no time limit was raised.

| check | change | verdict |
|---|---|---|
| the simulation's `Robot.spans` | none: it still excuses an unlogged action between an `off` and the next event | **Too loose, and it hides a real gap.** Held to an `off` with no `until`, seeds 30 and 95 of the first 100 fail. A crash within one sync of the first event after an `off` loses it with no `blind`. That event is now answered only once it is synced, and promise 2 assumes that a robot waits for the answer. The simulation's robots do not, so only `ReturnFromOffTest` holds this |
| `FailoverTest` | a queue of handshakes lasts 5 s, not 9 s; nodes that hang for good became nodes that hang for 5 s | **Weaker.** Both cases were minutes old, and followed a change of the agent's timings. The case of nodes that hang for good is back, and passes. With 9 s the other fails: an agent makes three handshakes, not one. That is not fixed |
| `SendingTest` | two cases hand the agent a Nudge or a Pace | **Weaker:** without those both fail, one with a wait of 2,110 ms against 1,400. They had passed only against a fake of protocol 1 |
| `StallWatchTest` | deleted with its class | **Weaker:** no case shows that slow, steady progress is no stall |
| `GroupTest` | a new case overwrote that of a follower's full disk | A slip. Restored, and it passes |
| `ChangeHearing` | demands no contradiction from a breach of limits that was wiped unsent | True to the contract. It was **too loose**: it also excused an honest agent's wiped spool. Fixed |
| oracle's `Limits` | owes a breach of reach only beyond the reach that the tolerance gives | Follows the verdicts page. With the defaults it changes nothing up to 50 m/s |
| `Stopwatch` | times a Violation from the last jam that may have caught its piece | The 5 s check has the same cases. It can hide a stall that the second jam overlaps, so **late waits do not compare with earlier ones** |
| `bench` | a lead of 4 ms an agent, not 2, on under 16 cores | The live part is the same, but starts on warmer nodes |
| `ReportingTest` | four cases of three reporting replicas removed | The design changed. `TakeoverTest` has the same five failures and the same 500 ms, and a new limit of 300 ms |
| `HeldAcknowledgementTest` | expects Pace in place of Nudge; no agent of protocol 1 | As strict. That protocol is no longer served, which the changelog now says |
| `MissionChangeTest` | a lost agent's log has one or two lines, not one | Right: an `alive` repeats the fix. Each line must now be that very fix |
| `MissionTierTest` | a report on a lacking base gets no Ack, and its Claim gets Forgotten | As strict |
| `DurabilityTest` | follows syncs on the loop, and lazy waits with no deadline | As strict, with two more cases |
| `Robot.finished` | awaits no marker from an agent that joins after the end | Right: it has no window |
| `JournalTap`, `ScenarioTest`, `DenseReplayTest`, `EnginePropertyTest` | no copy counts after a failed sync; exact verdicts again; a jam on a small heap; two more seeds | Stricter |
| `EncodingTest`, `ContinuationTest`, `Replica`, `ReportOrder`, `TracePartsTest`, `MembershipChangeTest` | follow removed or renamed code | As strict on what remains |
| sabotages | thirteen rewritten or replaced | All 38 apply and compile. This reading did not check that each is still caught |
| `ConsoleTest`, `FaultsTest`, `SwissSkyTest` and seven single cases | tagged `slow` | The same cases, but only `.ci/run` runs them |
| black-box `tolerant` | a budget's outer bound was a second longer | Right at a window's end, but **too loose** at every other second. Now only there |
| black-box `prompt` | needs no case in `revoke-*` | Right: two machines are out. Those scripts say little of promise 4 |
| black-box `run`, `keys` | a fault must follow the first acknowledgement; a revoked key keeps its link; a drain may wait for agents | Stricter, stricter, and as the operations page says |
| black-box cases and `keys` | protocols 2 and 3 in place of 1 and 2; guards join one window later; a revocation may answer "already revoked" | This reader's own. The limits are the same |

## The links' tests, restored

These follow the three **Weaker** rows above. They were written with the fixes. The next section has another reader's verdict.

| check | now |
|---|---|
| `FailoverTest`'s queue of handshakes | Lasts 9 s again, and passes beside the case of nodes that hang for good |
| `SendingTest`'s piece on the only link | As in `3022f9a`, with no Pace. The agent now knows that a node holds no acknowledgement soon after a ping |
| `SendingTest`'s paused replica | Keeps its Nudge: nodes may hold an acknowledgement for a second, so 1,400 ms cannot hold without one. `LiveWaitTest` demands those 1,400 ms of real nodes with nothing injected, and a new case bounds the wait when no Nudge comes |
| `StallWatchTest` | `StallTest` has its three claims, of a whole agent. **One of them failed:** a backlog that stalled everywhere was sent again every 5 s. Fixed |
| the judge's deadline after a lapse | **The judge was wrong.** Promise 4 covers pieces that were received, and it demanded those of agents that were jammed before the cluster could take them. `Lapses` makes such a piece due 5 s after that jam, unless it was acknowledged during the lapse or arrived before it. `JudgeTest` has each case both ways. Waits are timed as before |

## After 0.3.0

A model that wrote none of it read every change to an existing check since `32b32bb`. No time limit was raised.

| check | change | verdict |
|---|---|---|
| `SimRobot.spans` | excused an action up to the event that ends an `off` | **Too loose.** The robot now keeps its promise: it does nothing until its return is synced. An `off` excuses nothing, not even before its `until`, which 0.2.0 allowed. A robot that does not wait fails 2 of the first 150 seeds |
| the judge's `Lapses` | a piece that a lapse leaves with a jammed agent is due 5 s after that jam | Right: promise 4 is about pieces received. It needs a jam over the lapse's end, and no Ack during the lapse. Markers' Acks are not recorded, so a crowd that only a marker proves gets the allowance regardless |
| `ACKNOWLEDGED_IS_DURABLE` | excuses a marker that a stored base covers | Right: the base's marker must be on two machines, and seals all that the older one would. Events are never excused |
| `TrueMotion.showsByMs` | a crowd need not show before the stamp of a return from `off` | Right, by the contract's rule for a last piece. It was **slightly loose**: it waited for all of the crowd. Now only for one more than the limit |
| `RevokedMemberTest` | wipes the disk after the removal, not before; waits 10 ms before a restart | Right: both cases had passed through the fault. `anOldDiskWaits…` and the case of an empty disk hold the other side |
| `RevocationRun` | overrides a gate that awaits only revoked nodes; every fifth seed is `OldDiskRun` | As strict on answers, since an override excuses no invariant. **Weaker on progress:** a gate that always awaited a revoked node would pass. Only `RevokedMemberTest` and `OldDiskRun`'s "an old disk serves" notice that. The slow test keeps 60 seeds of the old kind |
| sabotage `await-revoked-node` | became `skip-revoked-node` | Right: waiting is now often correct |
| sabotage `gate-skips-newcomers` | none | **Dead:** the wait for successors covered for it. It now drops both waits, and seed 8 catches it. `gate-skips-successors` drops the new one alone. Random seeds hardly ever meet that, so `FormerMembersRun` stages it, and 18 of 20 of its seeds catch it |
| black-box `keys` | awaits the last marker's Ack | Right: a Pong never promised that a marker was stored. The deadlines are the same |
| `FailoverTest`, `SendingTest` | a queue of handshakes lasts 9 s again; one case needs no Pace | Restored. The case without a Nudge allows `ACK_HOLD_MS` more than the old 1,400 ms, which `LiveWaitTest` keeps for real replicas. `StallTest` replaces `StallWatchTest` |
| `BeforeTheCommitTest` | cuts Raft off at the first record, and then counts entries | As strict: the Violation still takes one entry. The reports now follow in another |
| `SchedulerTest`, `TakeoverTest`, `EncodingTest` | a prompt slice holds one job, not two; a second case; new signatures | As strict. The slice is shorter, and one that was kept waiting must still hold 20 |
| `ChangedMissionCheck` | excuses a Clear that only a wiped spool breaks, once that agent's stamps have passed its service's end | Right: such an event breaks its limits, and contradicts only if it arrives. The robot is scrapped before its service ends, so this needs a clock that ran ahead |
| `ChangeRun` | waits a second more for a retired agent that works on | Right: no verdict awaits that agent, and five seconds are promised |
| oracle's `mustDoubt` | skips losses that begin after the window | Exact: `surelyBlocks` refused them all |
| `bench`'s lead | 10 s longer from 1,000 agents, so that the nodes' rehearsal ends first | **Easier:** the first minute now runs on code that has been warmed. A node that gets evidence at once has no rehearsal, so **a figure for a cold start must say that the nodes had been idle** |
| the generator's JVM | other options | The same load. It is less late, which shortens every wait, so **part of a gain over 0.3.0 is the generator's** |
| `SimRobot.finished`, `unrecorded` | awaits no last marker after a sealed `off` that outlasts a moved end; dates a refused action after those that await a return | Right: the `off` seals those windows, and the verdicts must still settle. The second mends a slip in the change to `spans` |
| the player | plays the dark agents on threads of their own | The same lines at the same times. Live agents are less late during a replay, so **those waits do not compare with 0.3.0's** |
| black-box `upgrade` | keeps the tolerance when it starts from 0.3.0 | Right: that release has one |
| the benchmark's restarts | nodes start together, and on their own cores | Fairer, since a node had used the agents' cores. **Times after a restart of all do not compare with 0.3.0's** |
| `StolenNodeTest` | took any refusal for an answer | **Too loose:** also that of a wrong key. Now only Welcome or `BUSY`. No test on real processes follows a Moved from a port that was taken over |
| `Poller`, `Shown` | excuse unknown places only in an answer marked unconfirmed | Stricter |
| oracle's `Loss` | doubt for what only looks like an action | Follows the contract. It shares `Lookalike` with the fold, so only `DishonestAgentsTest` checks that definition from outside |
| `March.durableThroughMs` | follows pages, and stops at a gap | Stricter |
| `HttpApiTest`, `LateEvidenceTest`, `EnginePropertyTest`, `TruthPropertyTest` | no hint from a verdict; evidence really expires; six more seeds; a better message | Stricter, or the same |
| `ClusterFolderTest`, `JsonLogsTest`, `Flight.live` | a node holds no admin token; became `LoggingTest`; names its camera | As strict |
| the benchmark's consoles, `ConsoleTest` | ask for `attention` and brief records, pause the feed for 200 ms, and ask for the situation less often | The same as the console now does. **A watched run does not compare with 0.3.0's** as a cost of the same requests |

The start now checks only the ledger's end. Damage in the rest cannot change an answer: every read goes through
`LedgerFile.require`, whose checksum covers the block's offset, and a failure refuses the query or delays the recall and starts
a repair. Another history shows in the chain of the last 16 MiB.

The gate awaits a node outside its group only if no majority of the group runs, and the placement has changed since the group last had a
leader. Six real nodes of 0.3.0, with a seventh that never ran, were killed and started as this version, and again after another change of
placement. Both times they served, with the same verdicts. After the upgrade the feed and the evidence were the same too.
