# A reader misses what a second restore brings back (open)

**Found by** the simulation: seeds 910008555 and 920008984 of `--restores 1`, on `1f4ec863`. It was not run on real processes.

**How it showed.** The cluster was restored, and then restored again from a newer backup of the first history. A reader of the feed ended with Unknown for a window
that queries gave as Clear. A Violation would be missed in the same way.

**Cause.** A restore [skips all positions that may be lost](../restore.md#cursors), and a cursor among them resumes after the backup's last record. That is right if
the cursor's history had all of the backup. The history of the first restore had only the older one.

**Ways that were weighed, and not built.**

| way | why not |
|---|---|
| Replay the whole feed to a cursor that lies far into a skip | A second restore from the same backup gives the same cursors, and their readers would get every record twice |
| Put the position at which its history began into the cursor | It would be right. It changes every reader and three stored files, and there was no time left to test that |

**Meanwhile** the operations page says to start readers again with no cursor.

**Test.** `RestoreTest.aReaderWhoFollowedOneRestoreLearnsWhatANewerBackupBringsBack` is expected to fail.
