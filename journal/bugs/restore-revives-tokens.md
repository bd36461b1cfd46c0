# A restore onto nodes that were deployed again brought back replaced tokens

**Found by** an independent tester (a model).

**How it showed.** The replaced admin token gave an order, and the newest copy of the cluster's folder could not resume.

**Cause.** Only a running node wrote renewed tokens into its folder, on its own machine. The folders in `c/nodes/` kept the first ones.

**Fix.** A command that renews the tokens writes them into each of those folders whose node is not revoked.

**Test.** `DisasterTest.aNodeFolderThatStaysBehindFollowsTheCluster`. The tester's script failed before; the assertion was written with the fix.

**Cost.** None. A copy of `c` in which no renewal was ordered does not learn of one.
