# A later breach took the blame for a late record's contradiction

**Found by** an independent tester (a model).

**How it showed.** A late collect contradicted a Clear. A breach of speed that came with it, and had no part in the proof, was said to contradict that Clear.

**Cause.** `LimitsDecider.offenceIn` took the newest breach of any agent in the proof.

**Fix.** Where the proof holds a late record, a breach that follows all of its agent's events in the proof is passed over.

**Test.** `LateRecordTest.aBreachThatFollowsItsAgentsPiecesIsNotBlamedForThat`, for the late record's agent and for the other. The tester's script passes on three real nodes.

**Cost.** Only an agent's newest breach is kept. So if an earlier one did play a part beside the late record, the marked Clear names all events, and no offender.
