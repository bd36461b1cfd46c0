# A socket's client vouched for the time before it had connected

**Found by** `WholeAgentPropertyTest`, with seed 101697.

**How it showed.** An emission in the mission's first 3 s, while no client was connected, was lost with no doubt. It was not run on real processes.

**Cause.** A first line within 3 s of the start vouched for the time before it. That holds only for a connection that was open then.

**Fix.** `Sources` makes no such allowance for a client that connects after the start.

**Test.** That seed, and `SourcesTest.aClientThatConnectsJustAfterTheMissionsStartDoesNotVouchForIt`.

**Cost.** A client with no numbers that connects in the first 3 s leaves doubt for a lookback, as a later one does.
