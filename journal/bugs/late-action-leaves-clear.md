# An action that was reported late left its windows Clear

**Found by** an independent tester (a model).

**How it showed.** An emission 6 s late, or a MAVLink picture 9 s late, left three windows Clear. If the drone had flown on, the site stayed Clear for the whole lookback.

**Cause.** The event was dropped for a `blind` at the end of the log, which spread from where the drone was then.

**Fix.** It is stored as a [late record](../late-records.md).

**Test.** `LateLinesTest`, `LateRecordTest`, and `EnginePropertyTest.lateRecordsCountBreakNoLimitAndMarkTheClearsThatTheyAffect`.

**Cost.** Nodes must be upgraded before robots: an older node counts a late record as a position. One that follows an `off` ends it.
