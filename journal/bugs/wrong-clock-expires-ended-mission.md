# One wrong clock expired the evidence of a mission that had ended

**Found by** an independent tester (a model).

**How it showed.** A node started with its clock two days ahead, and evidence that was to be kept went from all three copies. On real
processes it was a race with the exchange of clocks.

**Cause.** After the mission's end no shard has a time, so ages went by the node's own clock, even before another had confirmed it.

**Fix.** No round runs while the clock is not agreed.

**Test.** `RetentionClockTest`, which holds the exchange back. It was seen to fail, and shows too that clocks which agree still expire
evidence.

**Cost.** None.
