# A regional status added up the counts of two windows

**Found by** the checker of an independent tester (a model): 6 of 3,432 readings of `status --region` counted fewer decided verdicts than had been shown for the window that they named.

**Wrong guess.** They came in a region's pause and after a take-over, so a neighbour that was away seemed to count as Unknown. But no region was listed as away.

**Cause.** All six came from three requests, which began 1.6 to 1.7 s after a window's end and ended 2.1 to 2.8 s after it. At 2 s a region's latest window changes. Each region answers for its own,
and the answers were added up under the first one's `from` and `to`. A node shares one answer among its readers every 0.5 s, so a busy one answers that much later; the faults only made it slower.
In the other order, a region's Clear of the earlier window would have counted for the later one.

**Fix.** `OneWindow` asks those regions again that answered for an earlier window than another did. Such a request takes up to 0.5 s longer. No message changes.

**Not chosen.** Naming the window in the question needs a new parameter, which 0.6.0's nodes would not heed. Counting the slower region as Unknown would make an honest fleet's all-clear flicker.

**What is left.** A region is asked again only once. If that fails, or its clock is still short of the change, its earlier answer counts.

**Test.** `OneWindowTest`, which tests the new class and so could not be run without it. Another tester found the same bug on real processes, as an `all_clear` for a window that was Unknown, in 3 of 4 trials with a leader's short pause, also on 0.6.0.
With the fix it showed in none of 4, and 198 readings beside a slow or paused region counted no Clear too many.
