# A budget's Violations came late

**Found by** an independent tester (a model), with `load/long_budget_breach_comes_late` and `load/replayed_budget_breach_comes_late`.

**Cause.** A squad that no longer knows which events made its totals reads them back. It remembered whole minutes only. The two ends of a lookback were read again for each zone and window, in one step on the stripe's thread.

**Fix.** The ends are remembered second by second, for all zones (`SecondSums`), and are read in the same small steps as the rest.

**Test.** `LongLookbackTest.lookbacksThatEndAtDifferentSecondsShareWhatIsRead`.

**Cost.** About 2 MB for a squad of 40 while it is being asked.

**Options.** Remembering each end as a whole fails, as each zone is first broken at another second. Keeping all events' numbers for longer would cost every squad, broken or not.
