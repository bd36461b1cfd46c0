# An earlier end of service ignored the events that disproved it

**Found by** an independent tester (a model).

**How it showed.** `agent lose --from T` raised nothing for 16 stored events after `T`.

**Cause.** The fold was carried over, so its checks never saw them again.

**Fix.** If an agent's end moves before its latest event, its `Lookback` reads from there and raises `retired` for each window.

**Test.** `StoredPastTest.eventsThatAreStoredDisproveAnEarlierEndOfService`.

**Cost.** None to speak of.

**Options and wrong guesses.** Folding the squad anew would do, but takes minutes, and under retention puts open windows in doubt.
