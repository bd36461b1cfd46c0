# `limits` was Clear during the doubt after a restore

**Found by** an independent tester (a model).

**How it showed.** A lost order had lowered `max_emit`. The agent's roll-up was Clear, and a Violation once the order was given again.

**Cause.** An agent's Clear goes by its seals, which no fence holds back.

**Fix.** It ends where the doubt begins.

**Test.** `RestoreTest.noAgentIsClearOfItsLimitsDuringTheDoubt`, seen to fail.

**Cost.** None.
