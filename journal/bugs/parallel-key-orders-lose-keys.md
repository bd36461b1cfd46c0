# Key orders side by side lost private keys

**Found by** an independent tester (a model).

**How it showed.** Six `key rotate` commands all exited 0, and one new key was in no file.

**Cause.** `keepAgentKeys` read and replaced the file with no lock.

**Fix.** Whatever reads and then replaces a file of a folder takes that folder's lock (`SettingsFolder.inTurn`).

**Test.** `ClusterFolderTest.keysThatAreKeptSideBySideAreAllKept`.

**Cost.** None.
