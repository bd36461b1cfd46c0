# A first node that was deployed again never rejoined

**Found by** an independent tester (a model).

**How it showed.** With the other two founders replaced, n1 got `c/nodes/n1` again, and refused its new peers' calls.

**Cause.** Nothing updated `latest-placement.bin` in the folders under `c/nodes/`.

**Fix.** Orders and `cluster ready` bring those folders up to date, with the revoked keys too.

**Test.** `DisasterTest.aNodeFolderThatStaysBehindFollowsTheCluster`.

**Cost.** None.
