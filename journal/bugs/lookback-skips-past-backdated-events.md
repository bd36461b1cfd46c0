# A lookback skipped what came before a clock ran backwards

**Found by** an independent tester (a model).

**How it showed.** A stored collect was not counted after `within` changed, and the site was Clear.

**Cause.** The start of a lookback was found by a binary search on times.

**Fix.** The fold notes the latest time from which the clock has gone back (`FoldedTimes`). If the lookback reaches that time, the whole stored log is
read.

**Test.** `StoredPastTest.aLookbackFindsWhatCameBeforeAClockRanBackwards`.

**Cost.** Such a change takes longer. So does any whose lookback reaches back to before the upgrade, since older snapshots do not say.
