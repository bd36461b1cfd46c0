# A cursor skipped the records of a shard that was added again

**Found by** an independent tester (a model): `operator/watch_misses_shard_after_restore`.

**How it showed.** A restore lost an added shard, and `cluster rebalance` added one again. A reader that resumed from before the restore never got its Violations.

**Cause.** The lost shard's position was dropped only while no shard had its number. The new one counts from 0.

**Fix.** The configuration notes the first shard that each history adds. A cursor that enters a later history keeps only its positions before that one.

**Test.** `ShardGrowthTest.aShardThatIsAddedAfterARestoreIsNotTheLostOneOfItsNumber`. It calls new code, so only the script was seen to fail first.

**Cost.** One setting for each history that adds shards. A shard that 0.6.0 added again has none.
