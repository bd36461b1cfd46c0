# An agent said that all was acknowledged before its last marker was written

**Found by** `BackDatedDayTest`, which failed now and then on busy cores.

**How it showed.** `agent run` exited 0 after a last `alive`, and the mission's last window stayed Unknown, with that agent `silent`.
A robot that never starts again leaves it so for good.

**Cause.** An `alive` only notes that the log is complete. A timer writes the markers that this allows, up to 50 ms later.
`awaitAcknowledged` counted the markers that existed, so it was true if the last events were acknowledged within that time.
After the mission's end an `alive` adds no repeated fix, so nothing else was outstanding.

**Fix.** `awaitAcknowledged` first writes the markers that are due. It costs one more round trip before such an exit.

**Test.** `SwarmAndRobotTest.aRobotThatStopsOnceAllIsAcknowledgedHasSealedAllThatItVouchedFor`. Without the fix all six robots stayed `silent`.

**A wrong guess.** The failing run began a minute after the mission's end, which suggested the time of day. That plays no part.
