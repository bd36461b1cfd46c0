# A fleet's doubts held the shard's loop, so it read `unavailable`

**How it showed.** 500 agents began an hour late near 2,000 sites, on three cores. `status` was unavailable for minutes, and the shard had eight terms in its first 50 s.

**Cause.** A doubt counted as one item of an entry, but visits every place in reach, and there searched all the other agents' doubts. One entry took seconds. The others elected a
new leader, which began the same work again.

**Fix.** A report has at most 32 doubts, and an entry as many as have lately taken 15 ms (`Pace`). That alone was not enough: the state for each agent and place had to be bounded too.

**Test.** `RoutineQueueTest.aFloodOfCostlyDoubtsIsTakenAFewAtATime`.

**A second cause.** With both changes, one run of three on a busy machine never answered. Stacks showed the shard's loop in the search for a crowd, waiting for memory:
each doubt walked 2,000 places, whose state had left the cache by the next. A report's doubts now go place by place. Three clusters ran side by side, on three cores each:

| | first `status`, s | unavailable, of 15 | a follower's loop in 88 s, CPU-seconds |
|---|---|---|---|
| doubt by doubt | 14.2, 18.3, 3.5 | 1 | 20 to over 32, and not done in two runs |
| place by place | 3.7, 4.0, 4.1 | 0 | 13 to 23 |
