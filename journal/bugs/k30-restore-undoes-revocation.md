# A restore undid revocations

**Found by** a reading of the manual, and shown by an independent tester (a model).

**How it showed.** A key that was revoked after the backup stored 38 events and sealed 7 Clears.

**Cause.** Revocations were only in `data/`.

**Fix.** Folders keep them too (`RevokedKeys`, `FolderKeeper`), and the nodes, or else `cluster resume`, order them again. See [the
design](../restore.md).

**Test.** `DisasterTest.whatWasRevokedStaysSoAfterARestore`, `RestoreTest.aKeyThatWasRevokedSinceIsRevokedAgainAndItsSuccessorWorks`.

**Cost.** A new file, `revoked-keys.bin`, in both kinds of folder.
