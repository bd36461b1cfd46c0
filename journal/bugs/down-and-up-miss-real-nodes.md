# `cluster up` started a twin, and `cluster down` stopped nothing

**Found by** an independent tester (a model).

**How it showed.** In the folder of `cluster init`, `up` started a second process with a live node's name and key. `down` said "The cluster
is down" while all three served, and `restart` audited a restart of none.

**Cause.** `LocalCluster` took every folder under `nodes/` for this machine's.

**Fix.** `up` starts only nodes that have an address of this machine and do not already answer, and refuses if there is none. `down` exits 2
and names the nodes that still answer. `restart` refuses if no node runs from the folder.

**Test.** `ClusterCommandsTest.aNodeThatRunsFromAnotherFolderGetsNoTwinAndIsNotSaidToHaveStopped` and
`aNodeOfAnotherMachineIsNotStartedHere`.

**Cost.** One request to each node that is not running here. `down` ends with another sentence.
