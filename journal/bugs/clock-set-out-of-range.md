# Setting a slow clock before the first pong turned earlier actions into doubt

- **Found by** an independent tester (a model), in the fix of [sleep-out-of-range](sleep-out-of-range.md).
- **How it showed.** Two collects were answered as recorded, GPS set the clock by 2 s, and the site had no Violation.
- **Cause.** Any leap forward counted as a possible sleep.
- **Fix.** [The kernel says whether it slept](../sleep-or-set-clock.md), also between two runs.
- **Test.** `RobotClockTest.aRobotThatBootsOutOfRangeWithAWrongClockIsDatedWhenItActed` and `whatAnEarlierRunRecordedOutOfRangeIsDelivered`.
- **Cost.** It holds only on real hardware, since [a virtual machine's kernel misses a pause](paused-virtual-machine.md).
