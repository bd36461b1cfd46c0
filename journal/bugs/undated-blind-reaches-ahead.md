# A blind that could not be dated reached into the future

**Found by** [the agent's property test](../whole-agent-test.md), seed 525227.

**How it showed.** After a power cut out of range, a healthy vehicle had no Clear for 42 s.

**Cause.** A line whose time is lost is put before the next run's start. A blind kept its length from there on, though it was over when it came.

**Fix.** It reaches only as far beyond that start as it reached beyond its own arrival.

**Test.** `LateLinesTest.aBlindThatCannotBeDatedReachesNoFurtherAheadThanItDid`.

**Cost.** None.
