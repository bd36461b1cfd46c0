# A `blind` outlived its agent's service

**Found by** an independent tester (a model).

**How it showed.** A blind of 30 days kept ever more places `lost` after its agent had been declared lost.

**Cause.** Doubts were not cut at the end of service.

**Fix.** A blind that began before that end stops there, whether the shard hears of the blind or of the order first.

**Test.** `ExplanationTest.aBlindEndsWithItsAgentsService`.

**Cost.** None.
