# A move never ended if its new node was full, or hung while it read its disk

**Found by** a reading of the code.

**How it showed.** In simulation, a drain was still open after two minutes, with a healthy spare standing by.

**Cause.** A full learner never catches up, and was never given up. The probe for [a hung disk](hung-learner-holds-move.md) left out stripes that had not started.

**Fix.** The probe waits for each store to be read, and gives the room that is left. After 10 s without room the move is cancelled, and the node takes no squad. Erasing the
partial copy frees room again, so the node is chosen anew only with twice its old room, or after 10 minutes. It does not count as silent, since what it holds is sound.

**Test.** `NodeReplacementTest.aSpareThatCannotTakeTheCopyGivesWayToAnother`, seen to fail for a disk that is full from the start and for the hang, and `aFullSpareIsUsedOnceItHasRoom`. Not run on real processes.

**Cost.** One more state in each sign of life.
