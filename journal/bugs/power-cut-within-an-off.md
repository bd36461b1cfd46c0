# A robot that acted within its `off`, and lost power, left no doubt

**Found by** the simulation, seed 9000500002, and shown by an independent tester (a model).

**How it showed.** `suspects/known_action_during_off_is_clear`.

**Cause.** After an unclean stop, an `until` that still lay ahead [was believed](early-return-while-the-agent-was-dead.md).

**Fix.** With no numbers, each unclean stop within an `off` is doubt.

**Test.** `OffPromiseTest.onlyNumbersShowThatTheRobotKeptItsOffWhileTheAgentWasDead`. `SimRobot` has lost both its excuses for a believed `off`.

**Cost.** An honest battery swap looks just the same if it has no numbers, no clean stop and no recording first. It now costs a lookback of Unknown, as it did already when the agent was back late. Any one of the three avoids that.

**Options.** Nothing on the robot tells the two apart, so the choice was between that cost and a false Clear.
