# Setting a slow clock before the first pong turned earlier actions into doubt

- **Found by** an independent tester (a model), in the fix of [sleep-out-of-range](sleep-out-of-range.md).
- **How it showed.** Two collects were answered as recorded, GPS set the clock by 2 s, and the site had no Violation.
- **Cause.** Any leap forward counted as a possible sleep.
- **Fix.** [The kernel says whether it slept](../sleep-or-set-clock.md), also between two runs.
- **Test.** `RobotClockTest.aRobotThatBootsOutOfRangeWithAWrongClockIsDatedWhenItActed` and `whatAnEarlierRunRecordedOutOfRangeIsDelivered`.
- **Cost.** A virtual machine that is paused before the first pong, and then has its clock set, gets its earlier lines moved, as in 0.4.0.
