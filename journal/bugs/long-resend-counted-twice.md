# Lines beyond the last 1,024 counted twice when sent again

**Found by** an independent tester (a model).

**How it showed.** `suspects/resent_lines_count_twice`.

**Cause.** A forgotten line was a repeat only if it was dated before the oldest kept one. Any other was taken for new.

**Fix.** A line with a lower number than the kept ones, and a time among theirs, is never stored. It is a repeat if it is clearly old or follows a repeat, and otherwise doubt.

**Test.** `ResentLinesTest.aLongHistoryThatIsOutOfOrderCountsOnce`, with seeds.

**Cost.** If the first line that is sent again cannot be told, the time since is in doubt.

**Options.** Calling them all repeats would drop the late lines of a counter that has begun anew. Keeping more lines only moves the bound.
