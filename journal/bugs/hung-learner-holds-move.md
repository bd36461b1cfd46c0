# A move to a node whose disk hung never ended

**Found by** an independent tester (a model), as a lead.

**How it showed.** In simulation, a drain was still open after two minutes, with a healthy spare standing by.

**Cause.** Only a silent learner cancelled a move, and a node whose disk hangs still talks to the control group.

**Fix.** A learner probes its disk at each tick of the control group (`DiskWatch`). After 10 s with no answer it says so, and counts as silent until the disk
answers. So the move is cancelled after `replace_after_s`, and the node is not chosen again meanwhile.

**Test.** `NodeReplacementTest.aSpareWhoseDiskHangsGivesWayToAnother`, seen to fail with a hang before the move and one during it. Not run on real processes.

**Cost.** One sync a second for each stripe of a learner, and one byte in each sign of life. [A full disk, and a hang at the start](full-learner-holds-move.md), were fixed later.
