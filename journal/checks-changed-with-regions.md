# Checks that changed with regions

A reviewer (a model) that wrote none of them read the changes to existing checks from `aace1212` to `ec9ff334`. It ran unit tests and simulations, most on `ab46aab7`, and no real processes.
No test file was deleted, no pinned seed was dropped, and `tests/known` is unchanged. Whether each pinned seed still reaches its old bug was not tried. Of checks that are new in this span, only some later edits were read.

## Weaker

| check | what could now pass | as strict again |
|---|---|---|
| `SimRobot`, from seed 9e9: a robot waits until it has joined. **The workload was changed to pass** `--changes` seeds 9000000026 and 9000000092 | Any mistake about events that a robot's own clock dates before its joining | The oracle is at fault: it drops such a fix or `off`, which counts as one before `starts` does. Have `ChangedMissionCheck.truth` carry the last one to the joining, and delete the wait. A rough version passed the first 100 seeds |
| `TruthPropertyTest` takes a marked Clear for an Unknown, also where nothing is handed in | A Clear that is given too early and then marked | Allow that only with hand-ins. The old comparison of answers passed 600 seeds without them. Comparing only final answers is right |
| The regional black box: a joint breach may be paged in any region | An owner that stays silent though its own agent took part | Demand the page in each region that takes part |
| `BorderPropertyTest` drops all the judge's findings after any excursion | An early or doubtful Clear or a false Violation, at any place of that run | Excuse only the places that the excursion touches |
| `ChangedMissionCheck.servesAt` leaves out a joiner with no position for all its first window | A cell's Clear in that window, though the first fix is late | Excuse only a prompt first fix |
| `StoryCheck` excuses wrong times, places and Violations for a whole story whose clock was set before the agent ran | Those, for lines that were never kept. It covers 39 of 1,500 stories, and one needs it. Two older excuses are gone | Excuse only the kept lines |
| `Shown` lets the feed skip positions | A skip over records that another reader gets only later | Remember the skipped ranges. That passed 100 seeds, 31 with a skip |
| `FeedsTest`, `SourcesTest` and `PagedSpoolTest` give `clock_set` across a reboot | Needless doubt for a client that gives none | The first two pass in their old form, so restore it. The third was not tried |

**A gap.** With `spell.lastSeq() < seq` deleted from `Lift`, a `recovered` lifts a later blind, which is a false Clear. `LiftedDoubtTest`'s plain cases, `TruthPropertyTest` and the engine's properties for tolerance and hand-ins still pass.
A `collect` blind from 11 to 12 s before the hand-in, in `itSpeaksNeitherForALaterBlindNorForTimeToCome`, catches it.

## Seeds that failed at `ec9ff334`, and were not in its known issues

| seeds | finding |
|---|---|
| `--arrivals` 139 and 176 | **New:** 2 of the first 300, and none at `aace1212`. One order of arrival ends Clear, and another Unknown for a `blind`. Not traced |
| `--retention` 1711001006 and 1711001007 | Doubt outlasts a service, and a Clear is in doubt. Their finder suspects the check, which is not confirmed |
| `EnginePropertyTest` 1315 and 1406 | An early Clear, and a contradiction that `limits` does not name. Reported to be older, and not traced |

## Following the contract

| check | sentence |
|---|---|
| The oracle's `LostFixes`, `ToleranceTest`, and `no_fix` in `ChangedMissionCheck` | "A complete log with no fix is judged like the tolerance" |
| Its later fix, `OutdatedExcuseTest`, `EarlyLinesTest` | "Both ends count, for a `blind` too" |
| Its `recovered`, `RecordCheck`, `RecoveryTest` | "Doubt can be lifted, so `lost` is no longer final"; it "is no lost fix if it has none" |
| The regional black box's 30 s for stored events | "Within 30 s of a take-over, agents, cursors and pagers have followed" |

Nine faults were put into the engine. One is the gap above, and the oracle caught the other eight: a lift of any concern, of the whole span or before its seal,
no lift by a fix or by `recovered`, a lost fix that never or always counts, and a blind that spares cells. `ChangedMissionCheck` also catches the lost fix that never counts.

## As strict

- `OffPromiseTest`'s case of an `until` that lies ahead was reversed, against the contract, and is now back. So is `SimRobot`'s excuse for it.
- `PairingTest` lost the only `@ExpectedToFail` that was removed. It no longer demands a commit on a revocation alone, which is the fix. With the fault back, two cases fail.
- `Shown` excuses a settled record that becomes unsettled only at a foreign place. Its answer and marks are still held.
- The three remade sabotage patches are caught, and so are four others that were tried. But `leaving-drops-doubt` was not caught before seed 139, which fails without it. Dropping that doubt in `Weighing.inService` is caught at seed 2.
- The rest follow new signatures or `import`'s new defaults, or add assertions.

## Known issues

| row | objection |
|---|---|
| Removed: a late Violation during a drain, or beside slow disks | Nothing was fixed. Each passed twice on idle cores, the drain with a cut was not run again, and [syncs over 800 ms](leads-left-open.md) would still be late |
| Removed: a slight rise of `max_speed` | Half fixed: [a replica that starts from the base, and `verify`](bugs/raised-speed-names-expired-fix.md), still miss the breach |
| Removed: a robot that breaks its `off` | Fixed if the agent is back after the `until`. The other case is within the contract, and [argued](agent-limits.md), but is not among the listed limits |
| "No fix": a neighbour's Unknown when a region runs on after its take-over | It breaks "never goes back to Unknown", and [nothing argues](mirrors.md) that it cannot be fixed |
| "No fix": a stray outside its region's slice is never a Violation | [A fix is known and not built](borders.md) |

The other removed rows each have a fix and a test.

## Changed afterwards, with no second reader

`StolenNodeTest.aRobotFollowsAMovedFromThePortThatASpareHasTakenOver` failed now and then. Any node of the machine may take a dead node's port, and the test failed just when the spare did: it had killed
the only replica whose true address its robot could learn. It now leaves that replica alive, and reads the event back.

## Mended since

| check | what was wrong | now |
|---|---|---|
| `--retention` 1711001007, `--changes` 4000000071 | The check cut a wiped log at its acknowledgements. These robots were deaf and got none, so it took a sealed agent for silent | It cuts at the first event that never became durable. That also demands more Violations |
| `--retention` 1711001006 | It gave an action with no fix the lookback of a blind. Such an action is weighed, and its times may be rounded to the second, as the oracle's `LostFixes` has it | It allows that rounding, for such actions only |
| `SimRobot`'s wait | See above | Deleted. The oracle carries the last early event to the joining |
| `servesAt` | See above | It excuses only a prompt first fix |
| A Clear that a theft marks | It allowed no mark before the theft, which [hid a bug](bugs/stolen-fix-clears-the-past.md) | It allows them back to the beginning of the doubts that awaited an event then |
| `TruthPropertyTest` | See above | A marked Clear stands for an Unknown only where the oracle has a late piece for that place and window |
| `StoryCheck` | See above | It excuses only lines from before the setting, and Violations that name one |
| `Shown` | See above | It remembers the skipped ranges |
| `FeedsTest`, `SourcesTest` | See above | They have their old form. `PagedSpoolTest` does not: without `clock_set`, five cases with a reboot store too few pictures (633 of 635 in one), presumably as doubt. That was not traced |
| `leaving-drops-doubt` | It patched code that only data of 0.5.0 reaches | It patches `Weighing.inService` |
| `StolenNodeTest` (second reading) | **Weaker.** A replica could hold the port, and then no `Moved` was sent. The form before also allowed that, less often | It stops all other nodes until the spare has the port |
| `KeptLinesTest` (second reading) | **Weaker.** It lost the case of a client that gives no `clock_set`, when the agent [stopped doubting](agent-limits.md) such lines | The line must still count once. That its true time is in doubt is back, and expected to fail: it is a listed false Clear |
| `SimRobot.checkDated`, seed 9000500002 | **Looser.** A robot acted within its `off`, lost power before that was stored, and started again before the `until`. The contract lets the agent believe that `off` | It has the excuse that robots below seed 9e9 had |
