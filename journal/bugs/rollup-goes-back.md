# A region's Clear went back to Unknown after a restart

**Found by** an independent tester (a model).

**How it showed.** For up to 70 ms after all nodes restarted, one with an empty disk, whole missions read Unknown.

**Cause.** An agent's Clear was computed from the views of the streams that were open, and a new stream's first report closed the old one.

**Fix.** The shard keeps how far each agent has ever been sealed (`SealMarks`). An `off` that is broken keeps what had passed of it.

**Test.** `MissionTierTest.aRollupStaysClearWhileItsReplicasReportFromEmptyStores`.

**Cost.** About five bytes for each agent in a shard's snapshot.
