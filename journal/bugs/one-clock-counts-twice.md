# With four nodes, one machine's slow clock set the cluster's time

**Found by** an independent tester (a model).

**How it showed.** With a spare on n1's machine and that clock an hour behind, 21 to 23 of 25 Violations came only when the clock was put right. The same
happened when a node had died with a slow clock, had been replaced, and another clock then fell behind.

**Cause.** The time was the lower median of one reading for each node, so two slow readings of four won. Two nodes on a host gave two readings of one clock, and a dead node's stayed for good.

**Fix.** One reading for each host, where there are three hosts. A silent node's counts only while fewer than two others are heard.

**Test.** `ClockVotesTest`, seen to fail for both.

**Cost.** None. A host is known by its address, so one machine under two names still counts twice.
