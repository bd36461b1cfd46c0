# A clock that was set before the upgrade moved 0.4.0's waiting lines

**Found by** a reading of the code.

**How it showed.** In a unit test, a picture was stored 20 s early, where it could prove a Violation.

**Cause.** Such a line has only its time by the system clock, and the spool does not show that the clock was set.

**Fix.** The line keeps its time only if [the kernel shows](../sleep-or-set-clock.md#lines-that-040-left-waiting) that the clock has not been set since.

**Test.** `InheritedLinesTest.oneFromBeforeTheClockWasSetIsNotMoved`, seen to fail.

**Cost.** Where the kernel cannot show that, as after any setting in this boot or in a new container, each such line becomes a `blind` that quotes it.
