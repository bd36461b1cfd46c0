# A Clear over a gap that a marker showed during an `off`

**Found by** an independent tester (a model).

**How it showed.** An agent came back early. Its marker, which counted three more events, arrived and the events did not. The window was Clear.

**Cause.** A sealed `off` excused the agent until an event arrived that broke it.

**Fix.** `StrayCheck.await`: a waiting marker that counts more events, for a window that ends within the `off`, makes the agent strayed.

**Test.** `OutdatedExcuseTest.aMarkerThatCountsMoreEventsEndsAnOff`, which also shows that a marker with no new events leaves the Clear.

**Cost.** None.

**Options and wrong guesses.** Changing `Coverage.sealedThroughMs` would see only the latest waiting marker, leave other replicas' views as they were,
and change how old logs replay.
