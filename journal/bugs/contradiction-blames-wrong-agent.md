# A contradiction was laid to the wrong agent

**Found by** an independent tester (a model).

**How it showed.** An honest occupant that once passed `max_emit` was named for a Clear that another agent's jump had broken.

**Cause.** The agent with the latest breach of any kind was named.

**Fix.** The shard prefers breaches that can hide a piece, and among them the last to arrive, since such a breach comes with its piece.

**Test.** `ExplanationTest.aContradictionIsLaidToTheAgentWhoseBreachHidItsPiece`.

**Cost.** One more record for each offender in a shard's state.
