# An agent whose disk has filled never delivers its backlog (open)

**Found by** an independent tester (a model).

**How it showed.** The spool's disk filled out of range. Back in range each start exited 2, where the manual says 75, and nothing was sent until the disk was enlarged. Nothing is lost.

**Cause.** A start writes a snapshot before it sends anything, and nothing keeps room for that. Only delivery would free the pages.

**Left to try.** Count the spool as full while the disk has less room than a snapshot and the delivery need, as nodes do.

**Test.** `LongBacklogTest.anAgentWhoseDiskIsFullStillDeliversWhatItRecorded`, expected to fail. It passes when the disk has room.
