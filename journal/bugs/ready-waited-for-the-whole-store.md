# A rolling restart waited hours for each node

**Found** by a reading of the stated cost of the fix for old damage.

**Cause.** One word, ready, stood for two things: that another node may stop, and that its disk may go. Only the second relies on old evidence, since a node that restarts keeps its own copy.

**Fix.** `cluster ready`, `cluster restart` and the `ready` gauge ask only for the first. `/v1/ready`, `cluster ready --whole`, a drain and a hand-back still ask for the second. A backup reads all by itself, and a move reads what it copies.

**Test.** `UpToDateApiTest.unreadOldEvidenceHoldsUpAWipeAndNoRestart`.

**Options.** A note of what was read before the restart, as the ledger keeps, says nothing of damage while the node was down, and 0.6.0 leaves none. Files' times of change do not show rot.
