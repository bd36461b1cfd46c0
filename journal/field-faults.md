# Faults of real robots and files, before and after

**Problem.** Each fault below had a fix and a test, but most of the tests use interfaces that 0.2.0 lacks, so nobody had seen them
fail. So each fault's input was given to the command line of 0.2.0 and of the version after 0.3.0, by one script for both. The
tests themselves were not run on 0.2.0. "Lost" is Unknown with evidence `lost`.

## Files, through `check` and `import`

| input | 0.2.0 | now | test |
|---|---|---|---|
| 59 rows with `valid` false, across a zone | Clear | lost, with a note | `MisreadInputTest.aRowThatDeniesItsFixHasNone` |
| `vidéo` in two Unicode forms | Clear | Violation | `UnicodeNamesTest` |
| `sensor_range` 1.500 | Clear | refused: two readings | `MisreadInputTest.aNumberWithTwoReadingsIsRefused` |
| the type `COLLECT`, or none | Clear | refused by line | `MisreadInputTest.anActionUnderAnotherTypeIsRefused` |
| plain lines after gzip | Clear | refused | `MisreadInputTest.everyByteOfAGzippedFileIsReadOrItIsRefused` |
| a Point with `radius` 500 | Clear | Violation, with a note | `MisreadInputTest.aPointWithARadiusIsACircle` |
| a trace of 0 bytes | Clear | refused | `TraceCheckTest.aTraceWithNoEventsInTheMissionIsRefused` |
| a stay of 1,024 weeks | no answer in 60 s | refused by line in 11 s | `TraceCheckTest.aStayOfTwentyYearsIsRefusedByItsLine` |
| one fix 30 km away | `max_speed` 44,730, no breach | 16, named, and breaks `limits` | `StartingMissionTest.aStrayFixIsNamedAndSetsNoLimit` |
| `NO_RESTRICTION` | Violation | left out, with a note | `MisreadInputTest.aZoneThatRestrictsNothingIsNotBanned` |
| gzipped tracks | "not UTF-8 text" | read | `MisreadInputTest.compressedTracksAreReadOrNamedAsSuch` |
| a cell 10 m wide, crossed between fixes | Clear | lost | `ToleranceTest.aPlaceThatIsCrossedBetweenFixesIsUnknown` |
| a fourth robot 1 m outside | Clear | lost | `ToleranceTest.aRobotAtTheEdgeOfAFullCellIsNeverClear` |
| two captures with one index | second site Clear | both Violations | `RealLinksTest.aNewPictureUnderAnOldNumberCountsAndARepeatDoesNot` |
| `CAMERA_TRIGGER` alone | Clear | Violation | `RealLinksTest.aPictureThatStatesNoPlaceLiesOnTheTrack` |
| a feedback pin | second site Clear | both Violations | `RealLinksTest.aCameraThatTriggersItselfCountsByItsFeedbackPin` |
| a lost picture 0 | its site Clear | lost | `RealLinksTest.aLostPictureZeroIsDoubtAlsoAfterABoot` |
| a log that stalls for 2.5 s | breaks the guessed limit | no breach | `RealLinksTest.aStallThatLosesNothingMovesNothing` |

## Robots, as `agent run` beside three nodes

Clocks were set by libfaketime. The MAVLink packets were made up; no autopilot was run.

| input | 0.2.0 | now | test |
|---|---|---|---|
| stopped from 3 s before `starts` to 12 s after | the first window Clear | all three lost | `CarryOverTest.aBlindFromBeforeTheStartCastsDoubtOnWhatItCoversAfterIt` |
| one fix in a forbidden cell before `starts`, then `alive` | Clear | Violation | `CarryOverTest.aPositionFromBeforeTheStartHoldsUntilTheNextEvent` |
| a picture in 1970 | Clear | Violation, dated within 10 ms | `RobotClockTest.aRobotThatBootsOutOfRangeWithAWrongClockIsDatedWhenItActed` |
| an emission 6 s late | moved by 5.5 s, Clear | refused, and the next window lost. Its own was Clear already | `FeedsTest.anActionThatCannotKeepItsTimeIsRefusedAndBecomesDoubt` |
| an hour's leap and back, then a forbidden cell | no Violation | Violation | `RobotClockTest.aLeapThereAndBackMovesNothingAndStopsNothing` |
| the same with 1,024 weeks | out of memory in a heap of 1 GB | Violation, in 155 MB | the same; `aLastingLeapOfTheClustersTimeIsFollowedWithDoubtAndFewMarkers` |
| a clock 1.5 s fast hides a crowd of 1 s | Clear | Violation | `ToleranceTest.aCrowdThatAFastClockHidesIsUnknown`; `RobotClockTest` |
| look-ups take 10 s and fail | replies wait up to 19.5 s | under 0.1 s, after the start | `NameLookupsTest`; `AgentRunTest.itAsksNothingOfTheClusterBeforeItRecords` |
| no write for 6 s | refuses for good, and stays up | exits 75, records after a restart; the gap is lost | `AgentRunTest.whenItsDiskIsFullItExitsThoughItsInputIsOpen` |
| a position whose time is stuck for 15 s | Clear | lost | `RealLinksTest.aPositionWhoseTimeIsStuckIsNoFix` |
| a second radio, 4 s late | breaks `limits` in every window | no breach; the true Violation is found | `RealLinksTest.aSecondRadiosRepeatsChangeNothing` |
| pieces of 32 bytes | the Violation is missed | Violation | `MavlinkFeedTest` |
| a capture reported 3 s late | dated 3 s late, breaks `limits` | dated within 1 ms, no breach | `RealLinksTest.aLateReportCountsWhereAndWhenThePictureWasTaken` |
| names under `LC_ALL=C` | "unknown agent", "unknown place" | understood | `LocaleTest` |
| a pause of 4 s | the site is lost from then on | Clear | `FeedsTest.markersWaitThroughAPauseAfterWhichOnlyThePositionIsInDoubt` |
| a kill, or a late start, with numbered lines | lost | Clear | `FeedsTest.numbersShowThatALateStartAndARestartLostNothing`; `BackDatedDayTest` |
| `off` with no time, then SIGTERM and a restart | refused, and lost | Clear | `FeedsTest.anOffWithNoUntilCoversAPowerCut` |
| the same with SIGKILL and no numbers | refused, and lost | lost, [by choice](robot-time-and-delay.md#wrong-guesses) | `ReturnFromOffTest` |
| a second open of the spool, then a collection | another process records into it | that process is refused | `AgentRunTest.aRefusedSecondOpenLeavesTheSpoolLocked` |
| 4 m outside with 2 m of noise, played by `swarm` | 7 incidents, Clear between | one, "at most 0.8 m inside", and no Clear | `GroupingTest.aFlickeringBreachIsOneIncidentUntilItStaysAway`; `CloseCallsTest` |

## What 0.3.0 still had wrong

| input | 0.3.0 | now | test |
|---|---|---|---|
| a camera that is dead from the start | Clear, as in 0.2.0 | lost, with a message | `UnheardCameraTest` |
| a trace with a position or a `blind` before `starts` | refused | carried over, alike by `check` and a cluster | `EarlyLinesTest`: three cases failed |
| a near miss at a site or a zone | never says when it ends | has `until` | `ToleranceTest.aNearMissSaysWhenItLeavesTheLookback` failed |

## A back-dated day on a real cluster

A robot's clock is held to the cluster's, so its day cannot be hurried. Faking the pongs would have needed a seam in the library.
But a numbered feed may send lines of any age, so `BackDatedDayTest` gives the day to plain `agent run` processes, which it kills
or stops four times each. When the robots did not send their last lines again, it failed with `blind`, as it should.

## The test of each

| fault | test |
|---|---|
| a quiet source stalls everything | `FieldFaultsTest.aQuietSourceStallsNothing` |
| no data announced as recovery | `FieldFaultsTest.noDataIsNeverAnnouncedAsRecovery` |
| green during failover | `FieldFaultsTest.nothingIsGreenDuringAFailover` |
| buffered positions ignored | `FieldFaultsTest.bufferedPositionsCountWhenTheyArrive` and `aShownPositionNeverJumpsBack` |
| duplicate pages | `OperatorTest.duplicatePagesAreDeliveredAtLeastOnceWithOneId` |
| a counter restarts at reboot | `ConflictTest.aCounterThatRestartsIsNeverAcknowledgedAsADuplicate` |
| marked as seen before being stored | `FieldFaultsTest.anEventIsNotMarkedAsSeenBeforeItIsStored` |
| the memory of duplicates expires | `SquadDurabilityTest.anEmissionResentSevenHoursAndARestartLaterCountsOnce` |
| a backlog holds up live data | `FieldFaultsTest.aBacklogHoldsUpNoLiveData`, in virtual time; the benchmark measures the waits |
| a wiped node votes | `GateTest.aWipedNodeDoesNotVote` |
| a failed sync is acknowledged | `SquadDurabilityTest.aFailedSyncStopsTheNodeUnacknowledged` and `aNearlyFullDiskRefusesEvidenceAndTheOthersCarryOn`; `StoreDurabilityTest.aFullDiskStopsTheNodeAndLosesNothingSynced` |
| polygons misread | `PlacesReaderTest.aBoxAcrossTheAntimeridianIsCutThereWithItsHole`, `eachFeatureThatCannotBeUsedIsRefusedByName` and `aHoleIsOutsideAndItsRimInsideInEitherWinding` |
| a fence checked against a lost position | `FieldFaultsTest.aFenceIsNotCheckedAgainstALostPosition` |
