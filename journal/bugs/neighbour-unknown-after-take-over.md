# A Violation at a neighbour's place became Unknown after a take-over

**Found by** an independent tester (a model), on real processes.

**How it showed.** West, cut off, proved a Violation at a site of east's, and burnt with the robot. After the take-over that window read Unknown.

**Cause.** Only the lost region's own places were turned to `unavailable`.

**Fix.** Each region records until when a neighbour's old epoch may have shown verdicts. An Unknown before then that awaits one of its agents is `unavailable`.

**Test.** `TakeOverTest`.

**Cost.** Some windows that nobody showed read `unavailable` too.

**Again, behind a cut.** That time was the take-over's. An old epoch that ran on showed later Violations, which read Unknown from its return until it had handed over. The atlas now carries
the time of `resume` and of that return, and the old epoch keeps its readers until the neighbours have it, for up to 3 s.
