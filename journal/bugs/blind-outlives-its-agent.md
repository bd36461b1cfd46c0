# A `blind` outlived its agent's service

**Found by** an independent tester (a model).

**How it showed.** A blind of 30 days kept ever more places `lost` after its agent had been declared lost.

**Cause.** Doubts were not cut at the end of service.

**Fix.** A blind that began before that end stops there, whether the shard hears of the blind or of the order first.

**Test.** `ExplanationTest.aBlindEndsWithItsAgentsService`.

**Two blinds.** The simulation then found (`--changes 1`, seed 1000000336) that two which a shard had joined stayed whole, unless the agent had sent nothing
beyond its end. The shard could not tell whether the second began after that. A span now keeps when its doubts began (`Beginnings`). `JoinedDoubtTest` holds it.

**Cost.** About 12 bytes for each span of doubt in a shard's snapshot.
