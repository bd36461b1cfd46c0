# A restore erased a moved squad's logs

**Found** by an independent tester (a model): `suspects/restore_after_rebalance_drops_backed_up_squad`. A survivor knew that the squad had left the restored node, which then erased the only copy.

**Cause.** "The move has finished" stood for "the members have it all". After a restore they may be empty.

**Fix.** In a cluster that has ever been restored, a node erases a log only once a member says that all of it is durable there, and sends what is not (`ReturnedLogs`). It is not ready until then.

**Test.** `RestoreOntoSuccessorsTest.aSquadThatHasLeftTheRestoredNodeGetsWhatOnlyTheBackupHolds`.

**Cost.** Before `cluster finalize` the logs are kept and not sent. While they travel, a member's answer lacks them, so query after `cluster ready`.

**Options.** Refusing the restore cannot work, since only the survivor knows of the move. Moving the squad back would use the existing repair, but a move copies from the members and never to them.
