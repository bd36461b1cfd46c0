# A stop on a full disk lost the last lines

**Found by** [the agent's property test](../whole-agent-test.md), seed 412642.

**How it showed.** Another program had filled the disk. The library took a late picture, and the agent was stopped 100 ms later. The picture was gone, and its feed's gap put only later times in doubt.

**Cause.** A stop stored what was unsynced only in its snapshot, which is a new file. The log still had room that was set aside for it.

**Fix.** A robot's stop first appends those lines to the log, unless a write to it has failed. They are answered as recorded if that works. The stop still fails, and counts as unclean.

**Test.** `FullDiskTest.aStopWithNoRoomForItsSnapshotKeepsTheLastLines`.

**Cost.** Up to two more syncs at a stop.

**Not done.** Deleting the file `reserve` would let the snapshot fit, but the other program could then take the room that the next start needs.
