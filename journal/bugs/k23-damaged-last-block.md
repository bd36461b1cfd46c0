# K23: a damaged last block of a spool could pass for a torn one

**Found by** the developers.

**How it showed.** From reading. If the stamp after the block was lost too, the agent used its numbers again, and was convicted of two accounts.

**Cause.** The stamp had no sync, and lay in the same sector.

**Fix.** A robot's agent syncs the log's length to a second file before it sends. A shorter or missing log is damage, and is refused.

**Test.** `RecordingTest.norOnARobotIfTheStampAfterItIsLostToo` and `norIsARobotsMissingLogTakenForACleanStop`.

**Cost.** Two syncs for each write on a robot, so an urgent event leaves one sync later. The agents of `jigsaw swarm` keep one.
