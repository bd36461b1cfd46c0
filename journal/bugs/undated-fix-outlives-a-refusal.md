# An old fix was repeated after a full spool had refused newer ones

**Found by** [the agent's property test](../whole-agent-test.md), seeds 550829 and 555985.

**How it showed.** Fixes with no `t` queued up in a stall, and the spool filled as they were read. The robot's next signs of life put it 50 m from where it stood: false Violations of a cell and of `max_speed`.

**Cause.** The last fix that cannot be dated holds once the robot says that it has not moved. A refused fix withdrew it only by being later, and fixes that are read together have one time.

**Fix.** Any refused event withdraws it.

**Test.** `FullDiskTest.anUndatedFixDoesNotHoldOnceALaterOneHasFoundNoRoom`.

**Cost.** None.
