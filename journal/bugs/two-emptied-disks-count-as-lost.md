# Two emptied disks count as lost history beside a third that is up to date

**Found by** an independent tester (a model): `history/two_empty_disks_leave_unknown`. It is open.

**Why the third cannot vouch.** In one history it lacks nothing. In another the two commit a stored robot's Violation in their last second, and show it. The third runs on in both, with the same log.
`ExcusedAgentsTest.afterTwoLostDisksBesideANodeThatRanOn` plays the second.

**What would tell them apart.** A witness for each shard, as the control group has. That is a second sync for every commit.

**The attempt.** Shards were opened with `Group.openWitnessed`, and presumed a loss only after an override or `onCommitsInDoubt`. The script then passed. So did five of six cases of `ExcusedAgentsTest` with lost disks or an override.
The sixth, named above, showed the Violation where it expects Unknown; we did not find out why. `bench --quick --agents 200 --duration 40s` ran in turns, on three cores of a busy machine, so the figures are rough:

| | median wait, ms | p99, ms | cores |
|---|---|---|---|
| with the witness | 932; 1,655 | 4,182; 3,017 | 1.50; 1.51 |
| without | 629; 976 | 2,605; 2,387 | 1.44; 1.45 |

It was undone. Every Violation would wait for it, to spare an Unknown that takes two lost disks and ends when the robot is switched on.
It also lacked a rule for members of 0.6.0, which have no note and so would seem to have forgotten nothing.
