# A second robot could join a log that had events and no marker

**Found by** an independent tester (a model).

**How it showed.** `suspects/known_second_join_gives_two_accounts`.

**Cause.** The check read only the shard's coverage.

**Fix.** It also asks the squad's replicas.

**Test.** That script, run once. `JoinTest` shows that joining still works with a node down.

**Cost.** A join with no spool now needs the robot's squad to answer.

**Options.** Events that the first robot has not yet sent cannot be seen by anybody.
