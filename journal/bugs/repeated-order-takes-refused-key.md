# A repeated order took the key of a refused try

**Found by** an independent tester (a model): `operator/restore_gives_robot_wrong_key`.

**How it showed.** After a restore, `key rotate` gave a running robot another key than it had. Its acknowledged events did not come back.

**Cause.** A key is stored before its order is sent, and the repeat took the oldest that the cluster did not know.

**Fix.** The folder notes each key that it sees in force (`KeyLog`), and the repeat chooses among those. If there are several and none is noted, as in a folder that 0.6.0 wrote, it is refused and says what to do.

**Test.** `ClusterFolderTest.aRepeatedOrderTakesTheKeyThatWasInForceAndNotThatOfARefusedTry`. It calls new code, so only the script was seen to fail first.

**Cost.** A line in `key-logs.txt` for each changed key. Release 0.6.0 passes over those lines.

**Options and wrong guesses.** Deleting a key when its order is refused misses the orders that time out.
