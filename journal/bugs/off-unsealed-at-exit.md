# An agent exited before its off was sealed

**Found by** an independent tester (a model), on real processes.

**How it showed.** A robot said `off` with an `until` and ended its input. The agent said that all was acknowledged, and the robot blocked all in its reach throughout.

**Cause.** An `off` excuses nothing until its window is marked, and the agent waited only for markers that were due.

**Fix.** `awaitAcknowledged`, the end of the input and a signal wait for that marker, if the window ends within their patience.

**Test.** `SwarmAndRobotTest.aRobotThatStopsOnceItsOffIsAcknowledgedBlocksNothing`.

**Cost.** Such a stop takes until the window's end, and 2 s more out of range.

**Limit.** `agent run` does not wait for a window that ends over 28 s later. A marker cannot be stored before its window has ended.
