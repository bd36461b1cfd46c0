# After a restore, readers missed the restored shard's new Violations

**Found by** an independent tester (a model).

**How it showed.** Nodes that survived never listed its new breaches. A second tester showed `watch` saying "nothing will be missed", and
then skipping a Violation.

**Cause.** Their cursors lay beyond the restored ledger, which gave the same positions out again.

**Fix.** The restored shard skips past every position that it can have lost. See [the design](../restore.md#cursors).

**Test.** `RestoreTest.aCursorFromTheLostTimeResumesWithAllThatFollowsTheRestore`, and `DisasterTest.everyNodeIsRestoredFromABackup` for the
client.

**Cost.** A new kind of block in the ledger and of entry in the log. After a restore, a shard's `records` in `status` is a position and no
count.
