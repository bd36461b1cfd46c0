# A slow disk on a shard's leader held a backlog's Violations

**Found by** an independent tester (a model).

**How it showed.** With 500 ms on each read of the leader's disk, Violations in a jammed agent's backlog came after 24 s. With a hung
disk they waited for it.

**Cause.** Only the leader reads the archive, and it kept the lead, since it commits with its followers.

**Fix.** `ArchiveReader` adds up what reads take beyond 20 ms each, the one under way included. At 400 ms the leader offers the lead to
another voter. A new leader reads afresh, so the pause between one member's offers doubles until the recalls are done.

**Test.** `SlowArchiveTest`: one slow or hung disk, three slow ones, and a spinning one that must keep the lead. The simulated disk can
now take time to read.

**Cost.** A change of leader, also when a read is slow only because its thread was held up.

**Options and wrong guesses.** Followers could read the pages and send them to the leader, with no election. That needs a protocol of
its own, and would leave the slow node in the lead.
