# After a restore the folders ignored changes of nodes

**Found by** an independent tester (a model).

**How it showed.** `cluster up` did not start an added node, and a revoked one was sent the new token.

**Cause.** `latest-placement.bin` lies outside `data/`, and had a higher version than the restored cluster.

**Fix.** The new history's placements are numbered above the lost ones. A folder that takes one keeps the nodes and revocations that it
knew. See [the design](../restore.md).

**Test.** `ClusterFolderTest.aPlacementOfANewHistoryForgetsNoNodeAndNoRevocation`, `DisasterTest.whatWasRevokedStaysSoAfterARestore`.

**Cost.** None.
