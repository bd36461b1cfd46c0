# Clears that a thief sealed for the time before the theft stayed unmarked

**Found by** an independent tester (a model).

**How it showed.** A silent robot's key was stolen, and sealed the windows that were still open. After `key revoke` they read as all-clear, and could
be proved.

**Cause.** A revocation went by the window that a marker is for. A marker does not say when it was signed.

**Fix.** An agent's own shard notes each seal that comes after its window is overdue (`LateSeals`). The order asks it how far the agent was sealed at
the theft, and revokes the key from there. So marks, open windows, proofs and the key ring all go by one time.

**Test.** `LateSealsTest` and `StolenKeyTest.aBacklogThatWasSealedAfterTheTheftIsMarkedFromItsStart`. The tester's script showed the bug before, and
not after.

**Cost.** A revocation needs the agent's shard, unless the theft is dated at the mission's start. A shard keeps up to 16 lags for each agent and then
joins old ones, so a theft long ago may be dated back further than needed. A marker that came within 2 s of its window's end counts as sent at that
end. Of the time before an upgrade nothing is known.

**Options and wrong guesses.** Each shard could mark by its own knowledge, with no question asked. But a far shard hears only a squad's outline, and
`prove` would still have trusted the key.
