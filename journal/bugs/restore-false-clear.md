# A restore turned a Violation into a Clear

**Found by** an independent tester (a model).

**How it showed.** A drone that was added after the backup broke a rule. After the restore that window was Clear, and the order could not
reach back. A second tester showed the same when only one shard's nodes were restored.

**Cause.** Nothing marked the lost time, so the shards settled it at once by the backup's roster.

**Fix.** A restore begins a new history, and every shard is fenced from its backup until `cluster resume`. See [the design](../restore.md).

**Test.** `RestoreTest.nothingSinceTheBackupIsClearUntilTheLostOrdersAreGivenAgain`, which fails when the mark is left out, and
`DisasterTest.everyNodeIsRestoredFromABackup`.

**Cost.** After a restore there are no verdicts, and so no Violations, until one more order. A shard's leader waits for its node's
confirmation after a start. Control messages have a new format.
