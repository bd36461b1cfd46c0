# A backlog or a long stay stopped a shard under `for` and `sum: seconds`

**Found by.** An independent tester (a model).

**How it showed.** `verdicts/time_budget_backlog_stalls_shard`: after one robot's hour on a zone's edge, a far Violation had not come in 60 s. `sizes/long_stay_under_for_halts_cluster`: two events 150 days apart filled the heap, also after a restart.

**Cause.** `LookbackCell` weighed the whole lookback anew for each window, and kept a proof for each. Close calls and the search for windows at risk did the same.

**Fix.** `PlaceState.judgeFrom` judges a run. A stretch is weighed once, and one proof serves half a lookback, or all windows until another stay begins. `TimeSpent` skips the time in which its total cannot cross the budget, from either side. Close calls are named by stay and not by window, and the search for risk reuses its first answer.

**Test.** `LongSpanTest`: `soIsOneUnderARuleThatLooksBack`, `aBacklogOfShortStays...`, and a comparison of runs with single windows on random stays.

**Cost.** A run names the events of all its windows, as joined proofs did. One live decision still takes time in proportion to the stays of one lookback.

**Options and wrong guesses.** A better `alikeTo` helps only the long stay: in a backlog no two windows have the same proof. One survey of any length would have passed the cap on a timetable's occurrences, beyond which all time counts, so a survey ends where the hours change.
