# A later breach took the blame for a late record's contradiction

**Found by** an independent tester (a model).

**How it showed.** A late collect contradicted a Clear. A breach of speed that came with it, and had no part in the proof, was said to contradict that Clear.

**Cause.** `LimitsDecider.offenceIn` took the newest breach of any agent in the proof.

**Fix.** Where the proof holds a late record, an agent is blamed only if it had broken a limit by its last timely event in the proof, or did so with a late one.

**Test.** `LateRecordTest.aBreachThatFollowsItsAgentsPiecesIsNotBlamedForThat` and the three after it. The tester's script passes on three real nodes.

**Cost.** A shard keeps one number for each agent that has broken a limit.

**Wrong guess.** The first fix asked only whether the agent's newest breach followed its events. An independent tester (a model) then hid an offender that flew
back as fast as it had come, beside a partner with one late fix. And in seed 1000000466 of `--arrivals 1`, an earlier breach still took the blame for its own agent's late record.
