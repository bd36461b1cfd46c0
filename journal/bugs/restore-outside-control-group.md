# A restore of only nodes outside the control group raised no doubt

**Found by** an independent tester (a model).

**How it showed.** Of six nodes, three were restored and the control group's three were emptied. Nothing waited for `resume`, and Violations became Clear.

**Cause.** The leader counted only its members' marks.

**Fix.** Unless a majority of the members ran on, it waits for every node's word, for up to 3 s, and any node's mark begins a new history.

**Test.** `RestoreWatchTest`, seen to fail.

**Cost.** When all members start at once and another node is down, the cluster serves 3 s later. A restored node that starts later still is not counted.
