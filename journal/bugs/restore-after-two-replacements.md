# A backup did not restore onto the present nodes once two of its group's three were replaced

**Found by** an independent tester (a model).

**How it showed.** The last node of the backup never got a majority, and the override exited 0 without helping. The two others were revoked, and did not start.

**Cause.** The backup's placement and Raft logs name the old voters, a set moves only with a majority, and a backup went only to its own node.

**Fix.** `cluster restore` compares the backup's placement with the node's folder. If a squad or a group has two revoked members, it changes its copy before any node starts from it.
A new revision fills each revoked place with a node that has that squad or group today. The members that are left stay, since their backups hold the data. Each Raft log is rewritten as if these had
always been its members. A revoked node's backup takes the identity of the node that it is given to. The revision is just one above the backup's, so any node that survived still outranks it.

**Test.** `RestoreOntoSuccessorsTest` and `RestoreCommandTest`. On real processes, the script that showed the bug passes. So do a restore after all three nodes were replaced, and one from a backup of 0.4.0, each
with all its evidence and its Violation.

An independent tester (a model) then gave a successor the backup of the only revoked node. The command said "Restored", and the node refused the data. The command now refuses any other node's backup that it cannot
hand over, and says what to do (`aBackupThatTheNodeCouldNotStartFromIsRefused`).

**Cost.** The nodes' folders must agree on the successors. A node takes one backup, so a cluster that has shrunk may still need the copy of its folder that was kept with the backup.

**Tried.** The new revision first followed the node's own copy of the configuration. That can lag behind the log, as `cluster backup` itself gives orders, and the log's later revision then undid it.
The override appended a change of members that left the survivor as the only voter. On real processes it elected no leader, and it could not agree on the time, since its configuration knew none of the successors.
Appending a change to each backup's log would also give one index and term two contents, if the backups end at different entries.
