# After some elections, a leader whose disk hung kept the lead for 16 s

**Found by** an independent tester (a model): `hung_disk_keeps_lead_after_elections`. It came from [an earlier fix](each-new-leader-was-too-busy.md), and no release has it.

**Cause.** Each change of leader doubled the time for which a busy loop is spoken for. A hung sync was left out, but writes run on the loop itself, and one that hung looked like work.

**Fix.** A loop counts its time in calls to a disk (`DiskTime`). With 2 s of that since its last heartbeat, it is no longer spoken for.

**Test.** `KeepAliveTest.norDoesALoopThatAWriteBlocks` failed first. The script's worst wait fell from 16.0 s to 1.6 s.

**A failed attempt.** Giving the time only to a loop that used 10 ms of CPU in 2 s passed the unit test, and not the script: its hung write polls, which took that much.
