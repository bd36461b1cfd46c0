# An action with no fix misstated the end of its doubt

**Found by** an independent tester (a model), with `verdicts/no_fix_doubt_misstates_its_end`.

**Cause.** `until` was the end of the last window that had been weighed, which is the record's own.

**Fix.** It is the time at which the close call lapses, or the piece leaves the lookback if that is earlier.

**Test.** `EdgesOfDoubtTest.theDoubtOfAnActionWithNoFixEndsWithItsLookback`. **Cost.** None.

**Options.** The end of the piece's lookback alone is too late where other pieces lapse first.
