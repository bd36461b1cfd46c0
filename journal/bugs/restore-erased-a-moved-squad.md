# A restore erased a moved squad's logs

**Found** by an independent tester (a model): `suspects/restore_after_rebalance_drops_backed_up_squad`. A survivor knew that the squad had left the restored node, which then erased the only copy.

**Cause.** "The move has finished" stood for "the members have it all". After a restore they may be empty.

**Fix.** In a cluster that has ever been restored, a node erases a log only once a member says that all of it is durable there, and sends what is not (`ReturnedLogs`). It is not ready until then.

**Test.** `RestoreOntoSuccessorsTest.aSquadThatHasLeftTheRestoredNodeGetsWhatOnlyTheBackupHolds`.

**What the first fix missed,** as another tester's `restore_before_finalize_drops_moved_squad` showed. The logs were sent only after `cluster finalize`, and neither `cluster ready` nor a drain asked a node that is a member of nothing.
They are now sent at once, since 0.6.0 merely drops such a message. Meanwhile the node tells the members, who call no log of that squad whole (`ReturnedLogsTest`).

**Cost.** One member must run this release. At first `cluster ready` waited for that, which stopped the upgrade (`ready_never_ends_beside_old_nodes`); now only a drain or a wipe does. Until the restored node has started, nobody knows what it holds.

**Options.** Refusing the restore cannot work, since only the survivor knows of the move. Moving the squad back would use the existing repair, but a move copies from the members and never to them.
