# A node whose disk hung said that it was healthy, and was never replaced

**Found by** an independent tester (a model).

**How it showed.** After 100 s there was no `node` alert, the spare stood idle, and every squad had two copies.

**Cause.** Only [a learner](hung-learner-holds-move.md) probed its disk. Health asked no stripe.

**Fix.** Every node probes its stores once a second (`DiskWatch`). After 10 s with no answer it fails `/v1/health`, and counts as silent.

**Test.** `NodeReplacementTest.aNodeWhoseDiskHangsSaysSoAndIsReplaced`, seen to fail.

**Cost.** One task a second on each stripe. A node that takes over 70 s to open its stores is replaced, if there is a spare. A probe syncs only what is
unsynced, so the hang of a node that stores no evidence is not noticed.
