# One death left an added shard that never started

**Found by.** An independent tester (a model).

**How it showed.** `nodes/node_dies_as_shard_is_added`: 75 s later three living nodes failed their health check, and no order passed its fence.

**Cause.** The gate founds a group only when all founders have answered, and for an added shard every other node too. A successor does not become a founder.

**Fix.** If a confirmed configuration says that the shard has never had a place, a member that holds nothing waits 2 s and then does without one silent member. Not so on a node that was emptied or restored.

**Test.** `NodeReplacementTest.anAddedShardStartsThoughANodeDies`.

**Cost.** An old disk beside a dead founder can lose entries of such a shard. They hold no verdict.

**Options and wrong guesses.** New founders by order would need a new stored form, and could found the group twice. Skipping its fence leaves the nodes unhealthy. Trusting only a node that saw the shard appear while it ran is safest, but does not start a shard that is already stuck. Asking that nobody holds anything fails when the dead node had answered just one founder.
