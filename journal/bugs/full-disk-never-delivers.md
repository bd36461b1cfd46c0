# An agent whose disk had filled never delivered its backlog

**Found by** an independent tester (a model).

**How it showed.** The spool's disk filled out of range. Back in range each start exited 2, where the manual says 75, and nothing was sent until the disk was enlarged.

**Cause.** A start wrote a snapshot before it sent anything, and nothing kept room for that. Only delivery would free the pages.

**Fix.** [The spool keeps that room](../../docs/internals/agent.md#the-spool), against its own lines and against other programs, and a start can do without a snapshot. A start that still cannot write exits 75.

**Test.** `FullDiskTest` and `LongBacklogTest.anAgentWhoseDiskIsFullStillDeliversWhatItRecorded`, seen to fail.

**Cost.** 4 MiB of disk. On a small disk, fewer delivered events are kept for a restore. If another program takes the reserve too, the agent exits 75 until there is room.

**Tried.** Measuring the disk only at each sync left it full after it was freed, since refused lines are never synced. A short disk is now measured four times a second.
