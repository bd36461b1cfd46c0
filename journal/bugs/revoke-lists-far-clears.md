# `key revoke` lists far Clears for an agent that has left (open)

**Found by** an independent tester (a model).

**How it shows.** For a lost or retired agent the command lists every Clear since the theft, also those beyond its reach, which the cluster does not mark.

**Cause.** `DependentClears` asks which agents a Clear waits for, and nobody waits for one that has left. So it lists them all, which errs towards doubt.

**Left to try.** Ask the same of the mission as it was before the agent left.

**Test.** `KeyChangesTest.aClearDoesNotRestOnAFarAgentThatHasLeft` is expected to fail.
