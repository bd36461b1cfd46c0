# A shard that filled from one backup gave out feed positions twice

**Found by** an independent tester (a model).

**How it showed.** Nodes that had survived never listed the restored shard's new breach.

**Cause.** Only a leader that had itself just started from a backup skipped the lost positions.

**Fix.** That member tells the others how far positions may be lost (`LostPositions`), and whichever leads skips them. Its mark stays on
disk until that is done.

**Test.** `RestoreTest.whicheverMemberLeadsSkipsThePositionsThatABackupMayHaveLost`, seen to fail.

**Cost.** One restored node beside two running ones also makes the feed skip, which no reader minds.
