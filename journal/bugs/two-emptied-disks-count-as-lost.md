# Two emptied disks count as lost history beside a third that is up to date

**Found by** an independent tester (a model): `history/two_empty_disks_leave_unknown`. It is open.

**Why the third cannot vouch.** In one history it lacks nothing. In another the two commit a stored robot's Violation in their last second, and show it. The third runs on in both, with the same log.
`ExcusedAgentsTest.afterTwoLostDisksBesideANodeThatRanOn` plays the second.

**What would tell them apart.** A witness for each shard, as the control group has. That is a second sync for every commit, and was not built.
