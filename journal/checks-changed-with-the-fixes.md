# Checks that changed with the fixes since 0.4.0

An independent tester (a model) that had not made the change read each of these, unless the last column says otherwise.

| check | change | second reading |
|---|---|---|
| `FencedMoveTest` | Its bound is [3.5 s, and was 5](bugs/batch-waits-for-its-first-partner.md) | not needed, since it is stricter |
| `BackDatedWeekTest` | The heap is measured [without the Raft log](bugs/week-heap-counts-the-raft-log.md), and may grow by a ninth. The last reading waits 30 s longer | right to leave out a bounded log. The old bound left the rest from 3.6 to 6.3 MB, and a bound of a fifth was **as loose as that at its loosest**. The ninth leaves 3.5 MB. **Not yet read:** that bound and the wait |
| the oracle's anchors | An event without a fix [ends an `off`](bugs/blind-in-off-has-no-reach.md), so reach grows from it | strict enough; the contract still says that reach grows from `until` |
| the oracle's `FixGaps` | A silence before a broken `off`'s `until` is late doubt, as any other is. Seed 214 of `EnginePropertyTest` under a tolerance had called its mark wrong | right, since a Clear may rest on the `off` until the return is heard of. The slack was in the `off`'s seal, and is [gone](stricter-judge.md) |
| the oracle's `Closeness` | Under `tolerance: none`, in a trace with late records, a cell may be too close if a [late fix](bugs/late-fix-completes-crowd.md) could overfill it | stricter about breaches. It never demanded that doubt, and [now does](stricter-judge.md) |
| `SuccessionTest`, `DatingTest`, `InheritedLinesTest`: four cases that were expected to fail | Each had the very input of a healthy case. They now give the agent what the kernel tells it: each client's program, that the machine is virtual, since when its clock is unset. `LineStreamTest` opens its client itself | right, and stricter in what they assert. A program that cannot be seen has a case of its own. A paused machine with no hardware clock, whose clock nobody sets, has none: it is [a limit](agent-limits.md) |
| `RobotClockTest.aLinkTooSlowToHoldTheStampsGivesDoubt` | Its slow case demanded a picture that was stored [450 ms from its time](bugs/slow-link-guesses-the-time.md). It now has an even link and a right clock, and the next test has the old figures | stricter: on the old figures the picture must now be stored at its true time |
| `MavlinkFeedTest.putsEachSendersPiecesTogether` | Its vehicle goes on after the burst, which is [not dated before](bugs/first-burst-taken-for-prompt.md) | as strict: the same 40 fixes must come, in order |
| the simulation's `ACKNOWLEDGED_SURVIVES` | no waiver in a move | stricter |
| `NodeReplacementTest.emptiedFounders...` | Its set-up waits 3 s before it kills a founder. It did so within milliseconds of the start, and one more sync left a survivor unreconciled, so that the drain rightly waited | right: the wait is the documented one for a node that has just started, and all that the test is about comes later |
| `LastCopyTest.aDeadNodeThatOthersStandInForIsRevoked` | Likewise, its set-up waits until the two others are up to date, and not only serving | right: until then the refusal is true, and other cases demand it |
| the simulation's `JournalTap` | A write that threw [no longer counts as a copy](untraced-waits.md). So less counts as durable: the check of acknowledgements is stricter, and no Violation is due for such an event | right: such a write stored nothing, and a copy that is missed could only fail a run |
| `PartialCutTest`, `ReportingTest.aBacklogOfReports...` | The old cases are kept with their limits, and new ones share their code | as strict |
| `MoveTrackerTest` | a silent node is never given up | two assertions had gone; they are back, for a revoked node |
| `DisasterTest` | a restore ends with `resume` | as strict, but it reads the doubt from text |
| `RobotClockTest`, `DatingTest` | the two slow clocks are back. A set clock is doubt only where [the kernel cannot tell](sleep-or-set-clock.md) | as strict or stricter |
| `SimRobot` | awaits no answer. It excuses a lost action inside an `off` only if the next start came before `until` | stricter |
| `FeedsTest` | a library call that waits out a stall keeps its true time. `LineStreamTest` measures a JSON line's interval. Late lines moved to `LateLinesTest` | as strict |
| `ReturnFromOffTest` | `submit` must survive the cut. `tell`, which waits for no disk, must survive it or leave doubt | as strict |
| `LongBacklogTest`, `LineStreamTest` | a small heap cuts the memory, not the spool; a connection's first line is its opening | as strict |
| the judge's `Limits` | a `blind` with no fix breaks no `off` | right: a robot's is the same event as its agent's, so no log can tell them apart. Its doubt must still mark the Clears |
| the judge's `RecordCheck`, its marks, `FinalityCheck`, `mayAwait`, `Flight.live`, `ChangedMissionCheck` | allow for early returns and late records | were **weaker**, and are [strict again](excuses-taken-out.md). So are [jumps, marks and blame](stricter-judge.md) |
| `ReportTap`, `ReportOrder` | count a late emission at its own time | as strict, but by the product's own decoder |
| `GroupingTest`, `AlertSenderTest` | a breach pages at each return | follows the new promise |
| `UnheardCameraTest`, `RealLinksTest`, the black-box lookalike, `ScriptedNode` | new set-up | as strict or stricter |
| `tests/blackbox/api.py` | a 401 counts as no answer for 15 s after a renewal | right: the folder and the nodes cannot change at one instant. Any other 401 still fails |
| `MissionChangeTest` | accepts `still` | as strict: each line must still be that very fix |
| `RecordingStateTest` | the camera says that it has no stream | right: otherwise the lost packet may have started one, which has a case of its own |
| `PageBuilderTest` | reads through `RunJoiner` | as strict: every reader does, and the runs must equal the history. It now also bounds a page's size |
| `RecordingStateTest`, `RealLinksTest`, `UnheardCameraTest`, `VehicleTest` | an autopilot says that it takes no video; neither its stop nor one "idle" after a start ends the doubt; a total waits 2 s for its reports | the same assertions on easier input. One of `RecordingStateTest` had gone, and is back. The old input is now doubt from the start, so tests of a gap would prove nothing on it; `anAutopilotThatIsNamedAndAnswersNothingIsDoubtAllAlong` holds it. In a log an autopilot's stop still ends the doubt, as it always did, since the camera that it passes orders to is heard |
| `ExpiryWatch`, `ChangeRun`, `DiskLosses`, `MoveRun`, `InvariantChecker` | no waiver for a disk that a move gives up, nor for the expired start of a stay in an added cell | stricter: every run is now judged to its end, with the same faults and limits |
| `ScriptedShard` | can take over, fold anew and seal wrongly | as strict: older tests take the same steps |
| `LineFeedTest` | one refused line has a time of its own | stricter: it demands doubt at that time too. Two refused lines still have none |
| `QuotaTest`'s helper | gives the mission's age, 58 days | as strict: that is the backlog's own span, and the counts are unchanged. A young mission has two cases of its own |
| the simulation's `ARRIVAL_DECIDES_NOTHING` | a cell may be `too_close` in one order by an agent that [had left](bugs/found-spool-too-close-to-clear.md) | right, but it had no end in time. It now holds only just after the service, or if the agent records more |
| `ArrivalRun.compare` | A doubt that outlasts a service is excused if its window settled before the shards heard of the order. The check took that time from the schedule with the Clear; it now takes it from the one with the doubt (seeds 910007133, 930000892). So it also stops excusing a doubt because the other schedule heard late | right: the excuse is about the doubt's own schedule, and the other direction already used that. It is neither wider nor narrower |
| `ChangedMissionCheck.isToBlame` | an agent is to blame for a late record of what it did after its service, as `Oracle.isToBlame` has it (seed 1000000694 of `--arrivals 1`) | right: such a record is itself a breach, and it must be in the proof |
| `WithdrawnFactTest`, `SpeedCheckTest` | the thinned collect's two cases are now three, and name no site; every pair is matched to 0.01% | stricter: the same Violation and Clear, by each of three ways of thinning, and a bound 50 times as tight |
| `LargeFleetTest`, `RoutineQueueTest` | the pauses are counted among 16,000 places, where a [place's share](bugs/unknowns-pause-at-normal-load.md) is the former 16. Withheld Unknowns must come after 6 s, not with the next window's | stricter: the same counts, and the case that was expected to fail has its old input |
| `RoutineQueueTest`: Unknowns after an outage | It wanted none for 6 s, which was [the bug](bugs/unknowns-withheld-after-outage.md). It now makes them costly, and wants none beyond the allowance until then, and all at 6 s | right: the old case demanded the bug, and the new one counts exactly. Costly Unknowns may still wait, and the README says so |
| the simulation's `--restores 1` | In a second restore, a node whose backup has orders that the first gave up is emptied, as its message says. A real one exits 2, and seed 77000033 had waited for it | **not yet read.** The run must still raise the doubt and pass every check |
| `RehearsalTest` | Its reader waits until a node answers. It had asked once, before any listened, and died | **not yet read** |
| five sabotage patches | made to apply again | each breaks the same rule as before. Each is caught, `mix-coverage` only at seed 831 |

## Testers' scripts that cannot pass on a right product

The scripts are in `tests/known/replaced/`. A tester who had not written them read each.

| script | why | replacement, and result |
|---|---|---|
| `k01_replacement_gives_up_only_copy` | it waits for a `move-finish` that the fix forbids | it demands that end once the node is back. The move ended, and 0 of 2,157 events were lost |
| `second_revoke_kills_cluster` | a revocation now replaces the read token | it reads the token again, and is as strict |
| `forged_clear_verifies` | it edits a proof's `verdict`, and proofs now have `verdicts` | the same forgery, and also with a node's real statement of another Clear. Both real proofs must verify first. It fails on 0.4.0. No second reading yet |
| `sleep_out_of_range` | it waits for collects that are now quoted by a `blind`, and its sleep is a set clock to the kernel | `tests/known/replaced/sleep_out_of_range.py` steps the boot-time clock too, waits for the log to pass the waking, and also forbids a misplaced Violation. It fails on 0.4.0, with 14 false Clears |
| `k14_late_capture`, `k15_late_action` | the rig looks for the action's type at the top of the event | `event.get("record", event)["type"]`: both pass, and the second fails on 0.4.0 |
| `upgrade_voids_proofs` | it wants 0.3.0's own proof of a Clear to verify, and such a proof cannot be told from a forgery | only its second half: the Clear is proved again. `ProverTest` holds both the refusal and the new proof |
| `ProofForgeryTest`, `ProverTest` | their bundles had no node's statement, and one case had a Clear on a cluster with no witnesses | the same cases with a node that signs any Clear, so the logs alone must still tell. `ofAnEarlierReleasesProofsOnlyViolationsStillCount` has the case with no witnesses |
| `InheritedLinesTest` | it gave `Dating` 0.4.0's lines and the next run's start as one page | the same cases and assertions, with those in two pages and their `Inheritance`. Second reading: as strict |
| `WholeAgentPropertyTest`, its excuse for a late line | it missed a line that had been stuck in a connected client for over 8 s (seed 562805) | the same excuse covers that line. Second reading: right, since no agent saw that line, but the excuse is wider |
| `WholeAgentPropertyTest`, its robots | one with no numbers could hold its own return from an `off` for 40 s, and then hang up and drop it (seed 633581). Every byte is as from a robot that stays off, which the contract excuses | such a program no longer stalls before its return is read. Second reading: right, but the workload is **easier** by that one fault |
| `WholeAgentPropertyTest`, its resent lines | it took a resent line for synced by its first writing, and so sent it again with a `t` from before a step of the clock (seed 764734). So it did with one that the library had answered and a power cut then took (seed 1000638). Such a line reads as an honest late one | the sync counts from when an agent took it, and no unsynced line is sent again after a step. Second reading: right about the sync. The workload is **easier** by a resend across a step of the clock, which no test now covers |
| `ResentLinesTest` | two cases stood in for a spool of 0.4.0 by skipped numbers, which [must not count as stored](bugs/skipped-line-taken-for-a-repeat.md) | the same assertions, after the upgrade's own step. Second reading: as strict |
