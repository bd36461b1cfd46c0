# A leader whose links slowed down gradually kept the lead

**Found by** an independent tester (a model).

**How it showed.** Its links gained 20 ms every 100 ms, up to 3 s. 25 of 31 Violations came over 5 s late, the worst after 19.7 s, and the
healthy nodes answered no query.

**Cause.** Heartbeats kept arriving at their usual spacing, so no timeout fired.

**Fix.** Voters time their links on the thread that no work holds (`Echoes`). A leader that is far from all others steps down if they are
near each other.

**Test.** `CreepingDelayTest`, seen to fail. It also holds that a leader stays if all links, or only a follower's, are slow.

**Cost.** Ten small messages a second from each member to each other.

Stepping down when commits take long would also fire under overload, where a change of leader only adds work.

**A second cause.** 5 of 31 Violations were then still late. The slow node stayed the primary of its squads: it called a shard stalled only
when no acknowledgement had come for 75 ms, and over a slow link they keep their spacing. The standbys' logs showed it judged well and ill in turn.
Each stripe now tells its peers the age of its oldest report, and a standby takes over if that exceeds 1.5 s plus twice its own recent longest
(`TakeoverTest.aPrimaryWhoseLinksSlowDownGraduallyIsTakenOver`, seen to fail). A first version of that test passed on the old code: its
emissions of 0 made no reports, and so no steady acknowledgements.
