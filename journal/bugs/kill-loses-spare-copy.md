# A kill dropped acknowledged events from the robot's spare copy

**Found by** an independent tester (a model).

**How it showed.** An agent was stopped, started, and killed 6 s later. After a restore it said that six events were gone, and its log never sealed again.

**Cause.** A snapshot holds the open window's events, though they are acknowledged. Recovery replayed that window's marker, which freed them before anything collected freed events. The next snapshot lacked them.

**Fix.** Recovery collects what it frees, and stores that in the spare copy before it writes its snapshot.

**Test.** `RedeliveryTest.soItDoesAfterAKillThatFollowsASnapshotInMidWindow`, seen to fail.

**Cost.** One more sync at a start after a kill.
