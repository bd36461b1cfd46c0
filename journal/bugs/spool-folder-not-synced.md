# A robot's first power cut could take its whole spool

**Found by** an independent tester (a model).

**How it showed.** After a cut on a disk that keeps only what was synced, the spool's folder was gone. The agent numbered from 1 again,
and got a `two_accounts` Violation.

**Cause.** `SpoolLock` made the folder without syncing its parent, and `FileDisk` syncs a parent only for a folder that it makes
itself.

**Fix.** At every start, an agent syncs its spool's folder and every folder above, and a node does so for `data/`
(`FileDisk.makeDurable`). That covers folders made by an installer, or by a run that was killed before its sync, and both ends of a
link. A backup's folder is made in the same way. The other folders that the product makes go through `FileDisk`, or hold output that
can be made again: exports, imports and scratch folders.

**Test.** `DurableFoldersTest`, which reads the JVM's own record of its syncs.

**Cost.** A few syncs at each start.
