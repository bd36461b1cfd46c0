# A line that waited through a restart counted as a second program

**Found by** [the agent's property test](../whole-agent-test.md), seeds 654877, 654957 and 755453.

**How it showed.** A robot's only program stayed in doubt for good after its agent was killed.

**Cause.** One of its lines was waiting for the cluster's time, and told of a kind that it had not reported before. The next run did not know the connection, and saw nothing in common with the program's seat. So it made another, and one client holds only one.
A hang-up that had waited made one too, for a client that seemed never to have spoken.

**Fix.** If that seat is the only source, a line from an earlier run's connection is its program's. Such a connection's hang-up leaves no new seat.

**Test.** `SuccessionTest.aLineThatWaitsThroughARestartIsNoSecondProgram`.

**Cost.** None.
