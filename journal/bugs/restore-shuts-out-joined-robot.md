# A restore shut out a robot that had joined since the backup

**Found by** an independent tester (a model): `manual/restore_shuts_out_joined_robot`.

**How it showed.** The robot was refused with `BAD_SIGNATURE`, and its acknowledged Violation stayed Unknown.

**Cause.** Its key was made on the robot, and joining is no order that an operator can repeat. The folder had heard of the key, but the restored cluster's first news overwrote that.

**Fix.** `KeyLog` keeps the keys that the folder has seen in force, and `cluster resume` puts back those that were made elsewhere, unless they are revoked.

**Test.** `ClusterFolderTest.aJoinedKeyOutlastsNewsOfTheRestoredCluster`. It calls new code, so only the script was seen to fail first.

**Cost.** The key before it works for a rotation's usual grace again. If no surviving folder has heard of the join, nothing but the robot knows its key, and it must join again.
