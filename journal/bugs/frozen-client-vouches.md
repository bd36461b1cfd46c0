# A client that hung, and was then killed, vouched for its silence

**Found by** an independent tester (a model).

**How it showed.** A radio's client with no numbers stood still for 40 s until it was killed. The main program spoke on, and the budget was Clear for all that time.

**Cause.** A pause on an open connection loses nothing, so any client's word moves the log on. The doubt at a hang-up began only at the log's end.

**Fix.** The spool notes when each client last spoke, once it has sent `alive` or fixes for over 3 s with no longer gap. If it goes with no `end` after over 3 s of silence, or the agent stops then,
a late `blind` covers that silence and marks its Clears. An `off` excuses its part.

**Test.** `SilentClientTest.aClientThatFreezesAndNeverSpeaksAgainIsInDoubtSinceItsLastLine`, seen to fail. The others there hold that a pause, an `end` and an `off` lose nothing.

**Cost.** Such a client adds up to two records a second to the spool. Those windows read Clear until it goes, and [one that speaks only when it acts](../agent-limits.md) is not covered.

**Tried.** At first any line after the greeting that was no action made a client count. An independent tester (a model) showed that one status event then marked all later Clears at a clean shutdown.
`norDoesThatOfAClientWithNoHabitOfSpeaking` was seen to fail on that.

**Rejected.** Waiting for each client as for a numbered feed would hold the others' events for up to 30 s at each pause.
