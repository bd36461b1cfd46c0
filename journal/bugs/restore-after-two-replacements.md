# A backup does not restore onto the present nodes once two of its group's three were replaced (open)

**Found by** an independent tester (a model).

**How it shows.** The last node of the backup never gets a majority, and the override exits 0 without helping. The two others are revoked, and do not start.

**Cause.** The backup's Raft logs name the old voters, and a backup goes only to its own node.

**What works.** Deploying the nodes from the copy of the cluster's folder that was kept with the backup, and replacing them again. The script's `--control` does that, with no agent running.

**Tried.** The override appended a change of members that left the survivor as the only voter. On real processes it elected no leader, for a reason that was not traced. It also could not agree on the time, since
its configuration knows none of the successors. That way could not help once all three are replaced.

**Left to try.** Have `cluster restore` give a revoked node's backup to its successor, and rewrite the members of each group and squad in it.

**Test.** `tests/known/readers/restore_after_two_replacements.py`, expected to fail.
