# Checks that changed with the fixes to 0.6.0

A reviewer (a model) that wrote none of these changes read them against `2f77595b`. It put no faults in.

## Weaker, and mended

| check | what could pass | now |
|---|---|---|
| `PeopleTest` | A confined admin now gets `/v1/node`, and only other regions' names were forbidden in it | It may have only the five fields that commands need |
| `AgedStoreTest` | A scrub that never reaches an old segment, and a start that reads one before it serves | Each has its test again. The damage comes after the reading at the start, which would else find it first |
| `SimulatedOperations` | Any fault of a restore, a replacement or a key's change in a cluster that is not finalized | The eleven classes of 0.6.0 run in both formats. All passed in both |
| `AddedRegionTest`, the neighbour's cut | An order or a split that needs a neighbour. The cut began 2 s after the order and let the mirror's messages pass, as that neighbour is the partner. A second reading wrongly let it stand | The whole cut, from before the order, is back with a neighbour that is not the partner. It passed at once. The partner's case stays beside it |
| `tests/known/run.py` | A script that took up to 900 s, or that showed a fixed bug because it shared its cores. It was wrongly listed as no weaker | 600 s, and at least three cores of its own on every try |

## As strict

| check | why |
|---|---|
| `WholeViewTest` | A region's card now counts the joint breach that concerns it. The test demands the exact count, the same answer as that region's status, and the end of its own breach at the pager. That a Clear card with a pending breach is not all clear is now held by `RegionCardsTest` |
| `ConsoleAttentionTest` | It demanded that a draft outlives signing out, which was the bug. It demands the opposite, and has two more cases |
| `NamedTokenTest` | It is new. One commit dropped a confined admin's own route, and a later one demands both its refusal on shared nodes and its success on her own |
| the tests of zones' times | Two missions start in 2019 and 2024, and no longer in 1970. No assertion about times changed, and `TimeZonesTest` is new. A refusal's example changed from `radius_ft` to `radius_yd` |
| the script for status 414 | It names 4,000 places in place of 400, which asks more |
| `ThreeRegions`, `ScriptedPager` | They gained inputs, with the old values as defaults |
| `Story` | It lost its excuse for a line that was kept while the clock was set, and its software now loses power with the agent |

## A second reading

A model that had written none of them read these changes, and found each as strict as before for right behaviour.

| check | what it now accepts |
|---|---|
| `Pieces.provedAt` | A breach that only an `off` promises is due when it happens. All others are due as before |
| `Stopwatch.lastCaughtReturnsMs` | A Clear is timed from the return of an agent that both the oracle and the monitor awaited |
| `SettlingWatch` | A longer wait after overload, and only while open time shrinks |
| `OracleTerms`, `Leeways` | Doubt at a layer after a breach of `max_height`. They allow that doubt and do not demand it, so only `DisprovedExcuseTest` would catch its loss |

## Hidden lag

The oracle lets a monitor move a guest's stamps by the link's delay at sites and cells: by the run's longest in `BorderPropertyTest`, and by 1.2 s in the simulations of regions and of growth, where all agents count as guests.
That is **looser** than the simulations need: their links take 20 to 40 ms without a fault. Only `BorderSchedulesTest.whichCostsASiteNoMoreThanThatDelay` bounds a needless close call tightly.
What it demands is unchanged, and so are zones. It had demanded Clears that a wrong clock makes false: `bugs/regions-times-taken-as-equal.md`.

## Twin clusters

| check | change | why |
|---|---|---|
| `RegionsAsOneTest.anyOrders...` | The first keeps its draw. A second also draws permits, roster columns, stand-downs, resumes, enrolments, retirements, losses, cancelled plans, retention, blinds and the default tolerance | The first draws only changes of rules and places |
| `TwinClusters.assertAlike` | A mark may stand only within a lookback of a breach of limits, and no longer throughout the run. It may also stand for an Unknown, and in either cluster | A close call is marked as a proof is. A plain cluster too can say Clear just before it hears of the offence |
| the judge's `RecordCheck.checkMark` | A close call with an offender among its agents may mark a Clear, also if the log has no late record | The rule has changed: `bugs/offenders-close-call-left-clear-unmarked.md` |
| `TwinClusters.assertAlike` | Where a marked Clear may stand for the plain cluster's Violation, the offender's region may show that Violation | It forbade what promise 4 demands. A cut-off region must show its stood-down robot's breach, and the owner cannot tell that history from one in which the robot did nothing. Any other proof that its owner lacks still fails |

## A third reading

A model that had written none of them read these changes against `6d77e31b`. It ran none of them, and put no faults in.

| check | as strict? | why |
|---|---|---|
| the judge's `Limits` | Yes, for the rule as the manual now states it | It passes over only an `off` that is marked as repeated, with the standing `until`, at the last fix. The monitor also demands that its time does not go back. The judge does not, but has then already found the breach of `clock` |
| `SimProcess` | Yes | It asserts nothing. Each run of a stand-in gets its own incarnation, so seeds with a second run may take another course |
| `ConsoleTruthTest` | **Weaker**, and mended | All nine must now pass. The playback is judged by its shown time and not its slider. Its two breaches moved into separate windows, which hid a bug. The first input is back beside the new one |
| `ConsoleAttentionTest` | Yes | A viewer has no form to send, so an admin writes the draft that must not outlive signing out |
| `SingleSignOnTest` | Stricter | It still offers a false name, now through the browser's storage. It also demands the account in the audit log, and a namesake's own |
| `HandoverTest` | Stricter | For a lost place it demanded only that the old nodes admit what is left. It now demands the same verdicts as before. The old assertion stays, for an agent that only the old epoch knows |
| `PlanAndOrderTest` | Stricter | It has three more edits and two more tests, and lost no assertion. The added place moved, from 4,000 to -4,000 |
| `MixedReleasesTest` | Yes | It only gained two tests. They accept that an adopting member holds evidence until the next checkpoint, which had been listed as a bug |
| `kept_line_counts_at_wrong_time.py` | Yes | Only the emission may be refused, and not in the control. A Clear in its window still fails |
| `one_name_on_both_sides_of_cut.py` | For `explain`, yes. For the export, **weaker** | The export may now be refused until one side's places are renamed. In return the refusal must name the region, the renaming must work, and each place must then be there once |

## Changed with the fixes to halts

| check | change | why |
|---|---|---|
| the two expected failures in `RevokedNodeTest` | The revocation goes through its guard, with and without `--accept-loss`. The cluster runs for 2 s before the third node dies. Both now pass | [Neither showed its bug](bugs/waits-of-a-pair.md) |

## Changed with the robots' last fixes

| check | change | why |
|---|---|---|
| the tests of twins and overtaken actions in `wire.py` | A whole log goes to `recover`, twice, and must be stored once. A log that does not match is refused, where it left a `blind`. `record` must now store a twin | [`record` no longer guesses](bugs/recovery-dropped-twin.md) |
| the expected failure in `CrashedSourceTest` | It moved to `SocketLinesTest`, and also demands that the doubt lasts and can be lifted | It had no connection to hang up |
| `SensorRecordTest`, and the cards of `Story` and of five scripts | A card whose clock nothing confirms must be refused even within the doubt. Honest cards now say that their times are true | [A wrong clock looks the same](bugs/card-by-wrong-clock.md) |
| `manual/way_back_strands_upgraded_robot` | Removed. It passes with 0.6.0, and with 0.5.0 would only read the changelog | [No fix for 0.5.0](bugs/way-back-strands-an-upgraded-robot.md) |
| `DatingTest.aVirtualMachineThatWasNotPausedGetsClear` | **Weaker.** The machine with no hardware clock is 30 s fast, where it was 30 s slow. Two new tests bound the slow one's doubt | The slow one reads just as [a paused one](bugs/paused-virtual-machine.md), so this and the expected failure could not both pass |

## Changed for a neighbour's lost history, and for signed reports

| check | change |
|---|---|
| `RecordCheck`, `MarkReasons` | A Clear may be in question with `history_lost`, for an agent that had been off or stood down. `Shown` allows that only once a region is lost. Seed 21007060014 of `--region-losses` has such a mark |
| `ExcusedAgentsTest.afterATakeOver` | The Clear that a neighbour gave in the cut must now be marked. It had to be plain, though nobody could tell it from one that hid a breach |
| `ReportPageTest` | An unavailable verdict is refused, and gets no row |

## A fourth reading

A model that had written none of them read the changes of the four sections on twin clusters, halts, robots and a neighbour's lost history. It ran none.

| check | as strict? |
|---|---|
| `TwinClusters.assertAlike`, `MarkReasons`, `Shown`, `ExcusedAgentsTest`, `ReportPageTest` | Yes, for the product as it now is |
| `RegionsAsOneTest.anyOrders...` | Yes, now that its old draw is back |
| `TwinClusters`' later excuse, and `RecordCheck.checkMark` | The first is narrower in time. Both are **wider** in kind: a mark may stand for an Unknown, and needs no late record. That follows the changed rule |
| `RevokedNodeTest` | It asserts more. No test now has a third node that dies before the first reconciliation |
| `DatingTest` | Weaker, as no agent can pass both its old cases |
| `RecordCheck` | **Weaker**, and mended. `bench` and the property tests have no `Shown`, so only the regional simulation now allows a `history_lost` mark |

The regional black box's `orders` check [also changed](bugs/order-outlasted-the-mission.md). A second model read it. It is stricter about the audit log. It is **looser** in one case: an order that outlasts the mission no longer fails the run, which then has not shown exit 4.

`RouteCheck` [expects no end](bugs/route-check-took-a-marked-clear-for-an-end.md) of a breach whose last window has both a Violation and a contradicted Clear. It is looser in that one case.

`Oracle.hiddenLagMs` is **looser** at zones. It allowed a guest's emission no move, which held the product to a false Clear. It now allows the whole seconds by which the link's delay exceeds the rounding's spare. What a monitor must doubt is as before.

Two tests of `SquadExpiryTest` that cut one link now give their round 6 s and not 1 s, since it is [stopped by silence](bugs/expiry-overtakes-added-zone.md). What they assert is the same.
`anAddedZonesViolationNamesNoEvents...` also runs with both links cut and the old limit, so that events are still spared and fetched back.

## A fifth reading, and what it mended

A model that had written none of these changes read them. Its own changes, in the first table, have had no second reader.

| looser check | now |
|---|---|
| Hidden lag in the simulations | `HiddenLag` allows twice the slowest trip that a letter took in that run, which is the shard's own cap. Links of up to 40 ms make that about 85 ms. It reaches 1.2 s only if letters were that slow, or a node's clock was wrong. So zones get no allowance either, until a trip exceeds their rounding's spare |
| `DatingTest`'s slow virtual machine | The old case was wrong: it demanded Clear of the very readings that a pause gives. Its steps are back in `withASlowClockAloneItLosesOnlyTheTimeBeforeItsFirstPong`, which demands that the doubt quotes the picture and ends at the link, and that a later picture counts |
| Marks in `TwinClusters` | A mark stands only for an answer that names an agent which broke its limits within the lookback. A contradiction stands only for a Violation, and a question only for an Unknown, and must name such an agent too. In 0.6.0 any mark stood for any Violation |
| Marks in `RecordCheck` | An offender's close call may mark a Clear only once the event that broke its limits has arrived. Demanding a late record too was wrong, as it [left a Clear unmarked](bugs/offenders-close-call-left-clear-unmarked.md) |
| The black box's `orders` | As in 0.6.0: an order that owes exit 4 fails the run with any other. The later start of a slow set-up stays, and so does the look at the audit log |
| The refill's sabotage | No seed ever caught it, so nothing had become looser. A peer ships only blocks that have two copies already, so a loss needs two more faults within one sync. It is now a patch of the set, `count-blocks-before-sync`, which `BlockShippingTest` catches. The simulation still does not |

| read | as strict? |
|---|---|
| The fort, in `OneChangeOfMissionTest` | It demands a refusal where it expected none. That is right: `Ft` is ambiguous there, nothing is lost, and the test demands the way on. 0.6.0 had no such test |
| The load rig's sessions | Yes. No limit, load or fault changed, and nodes now run as under `cluster up`. Waits from before `7702eaac` cannot be compared with later ones |
| `SensorRecordTest` and the cards | Yes. Two inputs that were accepted must now be refused, and the first must still give its four pictures with `--true-times`. The second, a row beside a logged picture at the span's edge, is ambiguous |
| The removed way-back script | **Weaker**, and mended. The loss was still there. It is back as `sources/way_back_strands_upgraded_robot`, without its excuse for a note in the changelog |
| `SimRobot` | Stricter. An `off` excuses no action any more, and acknowledgements are timed. A `blind` within a late record now counts, as it does for the product |
| `StoryCheck`, `Story` | Stricter. No misdated line or fix is excused, nor any Violation that names one. Old seeds draw the same faults, and a power cut now hits the software too |
| `DoubtReasons` | Stricter. The stays of an agent that has left must now be doubted, and its nearness excuses no difference |
| `RecordCheck` | Its other change allows `history_lost`, only where a region may be lost and for an agent that was excused. The second judgement of a regional run lacked that, and wrongly failed seed 21007060014 of `--region-losses`. It now uses the same judge |
| `ThreeRegions` | Yes. It asserts nothing, and only gained constructors and actions |
| `AddedRegionTest` | Yes. It lost no assertion, and now also shows that the neighbour had not heard. The partner's whole cut has its own test, in which the split must wait |
| `RouteCheck` | Yes. The old demand was wrong: a last window with a Violation and a contradicted Clear has no end to page |
| `Oracle.hiddenLagMs` at zones | It was looser in every regional seed, by a second. `HiddenLag` confines that to runs with such slow letters |
| `SquadExpiryTest` | **Looser** in time: beside one cut link a round may take 6 s, and not 1 s. That is the fix's recorded cost, and no promise bounds it |
| The clients' test of a file that is not new | Stricter. A file must stay new until an agent has answered, and then be old in both clients |
| The new `slow` tags, and CI's parts | Yes. Every slow test still runs in one part |

Three sabotages no longer applied, and were mended. `no-time-floor` is caught again. The two `gate-skips` patches apply; one search was stopped after two minutes with no find, and the other was not run.

`DisasterTest` asks for evidence up to the last sealed window, and after a restore expects exit 4 for the agent whose event is gone. It had taken [exit 0](bugs/log-whole-after-restore.md) for right. The events that it expects are the same.
A second model read that, and did not run it. It is stricter after a restore. It no longer asks for the whole log, which rightly cannot be called whole there. After two lost disks it demands the open bug's exit 0, and is not marked as expected to fail.

`ConfirmedAnswersTest` failed once in CI, in its own mock: that added a node at every call for the latest configuration, and a second call was refused. It now adds the node once. A second model read that, and found it as strict.

`BackDatedWeekTest` takes its last reading of the heap only once the shard has [taken a snapshot since the day before](bugs/week-heap-counts-the-raft-log.md). Its bound and its workload are the same.
It no longer fails for what a node keeps until its next snapshot. Growth that outlasts a snapshot fails it as before.
A second model read that: it is **looser** by just that memory, which the known issues list.

`DisasterTest` now demands exit 4 after two lost disks too, and asks until the replica has heard of the loss. Beside a third node that is up to date, it asks for evidence up to the last sealed window and not for the whole log, whose end nothing shows there. It expects the same event, and exit 0.
A second model read that: stricter after two lost disks, and **looser** beside the third node, where the whole log now gets a needless exit 4. That is part of the listed bug of two emptied disks.

`RehearsalTest` [waits for its Violations](bugs/rehearsal-test-raced-the-clock.md), and no longer demands that a rehearsal ends in 15 s. `scripts/test-package` is stricter: it builds the example with the example's own version.

A second model read and ran the new `RehearsalTest`. Its two assertions are the same, and `RehearsalTraceTest` adds the whole trace. It is **looser** in time alone: ten minutes, and not 15 s, so nothing checks that a rehearsal as shipped gets as far as its outage and its end.

The tests that [raced for ports](bugs/tests-raced-for-ports.md) changed only in their set-up. A second model found the same assertions, but `AgentLinkTest` is **looser** in time: a port may take 30 s to open, and not 0.2 or 1.5 s. Of the system tests, only `DemoTest` still lets the product pick its ports.

The oracle now weighs an action from just before the start, and seals a `recovered` from after the end ([three seeds](bugs/five-regional-seeds.md)). Each change both allows and demands what the product does.
Two models traced the second to the same cause. Another read both, and found the first **looser** than a stamp warrants: it allows doubt for up to one `clock` longer, as the product gives it. No case covers an early emit.
