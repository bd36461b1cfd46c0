# After a shard's disks were lost with no backup, the other nodes missed its new breaches

**Found by** an independent tester (a model).

**How it showed.** Three nodes of six started with no `data/`. The other three never listed that shard's next breach, and read all-clear.

**Cause.** Only [a restored shard](survivors-miss-incidents-after-restore.md) skipped the feed's lost positions, so the survivors' cursors lay beyond the new ledger.

**Fix.** A leader also skips them if its node has run before, has started empty and has got no record from the others. If the folders are gone too, or the data is
merely old, it skips them when a squad claims a report that the shard lacks.

**Test.** `RestoreTest.aShardWhoseNodesWereAllEmptiedGivesOutNoPositionAgain`, seen to fail. `MissionTierTest.aReportThatBuildsOnWhatTheShardLacksIsRefused` holds the second way.

**Cost.** One more file in `witness/`. Squads claim within a tick of hearing a new leader. In the second way, a survivor would miss a record that came even sooner.
