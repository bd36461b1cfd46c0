# A shard's leader whose writes took 300 to 450 ms kept the lead

**Found by** an independent tester (a model).

**How it showed.** Nearly every Violation took 1 to 4 s, and the worst 5,964 ms. At 900 ms a write the lead moved soon.

**Cause.** The log and the ledger are written on the member's own thread. `KeepAlive` speaks for a thread that is busy for under 2 s, so it passed for one at work.

**Fix.** `DiskDelay`, which timed the archive's reads, now times the ledger's writes too. Slow writes in a row add up, each for at most 200 ms,
and at 400 ms the leader offers its lead. One quick write ends the count.

**Test.** `SlowWritesTest`: one slow disk, three slow ones, and a spinning one that keeps the lead. The simulated disk can now take time to write.

**Cost.** If all disks are slow, changes of leader at pauses that double.

**Not chosen.** To stop speaking for a thread that is in a write. With three slow disks no leader would then outlast its first write.
