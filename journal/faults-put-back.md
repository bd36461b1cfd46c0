# Would the tests have caught the faults of 0.2.0?

Most tests of the 0.2.0 faults use classes that 0.2.0 lacks, so they had never been seen to fail. A test that has not failed may
test nothing. So each fault was put back into 0.3.0 (`32b32bb`) by a change of a line or two, and its test class was run.

| fault | put back by | tests that failed |
|---|---|---|
| a drain drops the only holder | "caught up once" counts, and only the learner is awaited | `MoveTest`, 4 of 9, with `aMoveWaitsForASurvivorWhoseDiskIsFull` and `theOldNodeStaysUntil…` |
| two accounts acknowledged across a move | all four holders vote | `MoveTest`, 3, with `aSecondAccountIsNotAcknowledgedAcrossAMove` |
| a node that missed its removal counts as filled | no reconciling after missed epochs | `MoveTest.aNodeThatMissedItsRemoval…` |
| two of four voters commit | no absent voter | all 4 of `MembershipChangeTest` |
| a stay that a Violation names expires | stays across a reserved span are not kept | `LateEvidenceTest.allOfAStayIsKept…` |
| an emptied node takes a revoked key | the squad tier starts unconfirmed | `StolenKeyTest.anEmptiedNodeTakesNoLink…` |
| doubt judged by the latest limits | `career.latest()` | `TermsInForceTest.aBlindSpellReaches…` |
| a parked agent outlasts its service | stays are not cut | `TermsInForceTest`, 5 cases |
| a refilled squad misses a lost agent's total | no recount | **none at first**; see below |
| an old Clear stays unmarked | old facts are dropped | `LateEvidenceTest`, 9 cases |
| an export changes the default limit | the default is taken from the places | `ExportTest`, both cases |
| a fast leader clock brings Clears early | no median clock | `WrongClockTest`, 4 of 6 |
| one page of a zone file is accepted | no refusal | `MisreadInputTest.onePageOfSeveralIsRefused` |
| a dark agent fills the shard's memory | nothing is paged out | `DarkAgentTest.stateStaysFlat…` |
| a silent fleet fills the ledger | every Unknown is repeated | `LargeFleetTest.aLongListOfSilentBlockers…` |
| a dense replay fills a node | backlogs never wait for their facts | `SchedulerTest.backlogsWaitWhileTheirFactsDo` |
| stalled readers fill a node | no bound | `BoundsTest.oneFeedReaderTooMany…` |
| orders grow with the key ring | each entry carries the whole ring | `OrderCostTest.theFourteenthRotation…` |
| the control group awaits a revoked node | the gate awaits it | `RevokedMemberTest`, 1 of 3 |
| a look-up blocks a loop | it runs on the caller | `NameLookupsTest` |
| a busy port exits with 2 | that code | `ClusterCommandsTest.aNodeWhosePortIsBusy…` |
| an old node keeps a moved squad | nothing is erased | `MoveTest.theOldNodeDeletesTheEvidence…` |
| a long budget is quadratic; a tangled ring | no subtotals; no refusal | `LongLookbackTest`; `MisreadInputTest.aTangledRing…` |
| a short breach pages nobody | no hold | `CourierTest.aShortBreachFires…` |
| no alert after an acknowledgement | an acknowledgement never lapses | `CourierTest.aWholeNewCollection…` |
| the alert names the wrong squad | lost evidence counts as awaited | `GroupingTest.anUnknownWaitsOnly…` |
| `status` hides lost evidence | no losses listed | `OverviewTest.lostEvidenceIsUnknown…` |
| an alert's metric is never scraped | the metric is gone | `ShiftTest.theExampleAlerts…` |
| a second note replaces the first | the last one wins | `GroupingTest.everyNoteStands` |
| a refused alert holds back the rest; a delivery counts for another receiver; a URL's password; an underscore | one change each | one or two cases of `CourierTest` each |

The console's four faults were planted in the rewritten page when it was built (`console.md`).

## What it found

**One test was empty.** `aRefilledSquadAddsALostAgentsSpoolToTheEventsThatWereKept` passed with the recount taken out. Its agent
never moved, so its stay in a cell kept its whole log, and nothing had expired when the squad was refilled. The agent now moves on,
and the test asserts that events have expired. It fails without the recount.

My first change for the scrape settings, dropping the example's second job, also left its test green. That was my mistake: the fix
had been to serve the metric on the first job's path.
