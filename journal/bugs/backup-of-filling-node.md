# A backup of a node that was still filling said "Wrote"

**Found by** an independent tester (a model).

**How it showed.** The backup exited 0, and its restore had none of 480,000 acknowledged events.

**Cause.** A backup needed only an order to commit.

**Fix.** The node refuses unless it is [up to date](../up-to-date.md), and the message names `cluster ready`. `--accept-loss` copies it
as it is, and the audit log says so.

**Test.** `UpToDateApiTest.aNodeThatIsBehindIsBackedUpOnlyIfTheOrderAcceptsThat`.

**Cost.** A backup soon after a start can be refused.

**Options and wrong guesses.** A refusal with no way round would leave a cluster that has lost one node for good, and restarted
another, with no backup at all.
