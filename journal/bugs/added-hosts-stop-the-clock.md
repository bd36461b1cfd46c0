# Two added hosts that did not run yet stopped all verdicts

**Found by** an independent tester (a model).

**How it showed.** On a cluster of one host, `cluster add` of nodes on two other hosts made every node say that no clock had confirmed its own.
Violations came only once a new node was started.

**Cause.** With three hosts in the placement, [a host's nodes count as one clock](one-clock-counts-twice.md). No other host answered.

**Fix.** A host counts only if one of its nodes has been heard, or holds something.

**Test.** `ClockVotesTest.hostsThatAreAddedAndDoNotRunLeaveTheTimeToTheFirstOne`, seen to fail.

**Cost.** None. Where all that is held lies on one or two hosts, two nodes of one host can still confirm each other's wrong clock. That host is then a majority.
