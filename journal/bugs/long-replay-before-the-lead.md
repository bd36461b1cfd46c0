# A shard replayed up to a minute of its log before it led (K141 to K143)

**Found by** a trace of a restart of all nodes, with 1,200 agents on seven cores. The election came 7.2 s before the lead, and the last Violation only 1.7 s after it.

**Cause.** Only the bytes and the number of entries brought a snapshot forward. Forty seconds of log were under a mebibyte, and took over 2 s of CPU in cold code. A take-over and a new region replay the same.

**Fix.** The time that entries took to apply counts too: 0.2 s, or that for each megabyte of state (`Applier`).

**Test.** `ReplayTest.smallEntriesThatTakeLongAreNotReplayedForLong` fails without it. In the same restart the lead came 1.5 s after the election.

**Cost.** A busy shard takes more snapshots, and its mirror gets each. The cluster's CPU did not rise in [the runs](late-on-few-cores.md#at-the-standard-load). The mirror's bytes were not measured.
