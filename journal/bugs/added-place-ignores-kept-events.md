# A lookback ignored the events that retention keeps

**Found by** an independent tester (a model).

**How it showed.** Two kept collects proved a Violation under a longer `within`, and the site was Unknown.

**Cause.** `Lookback` skipped everything up to the log's base.

**Fix.** It skips only what has expired. The doubt for that still bars a Clear.

**Test.** `StoredPastTest.aLookbackCountsTheEventsThatAreKeptAmongExpiredOnes`.

**Cost.** Kept events are read again.

**Options and wrong guesses.** Not covered: a squad that has to be folded anew from its bases, while a change is made, does not read them. That site
stays Unknown.
