# Emptied founders started a group again behind their successor

**Found by** an independent tester (a model).

**How it showed.** n1 had been replaced by n4. n2 and n3 lost their disks, and all three founders were started. They ran the shard among
themselves without asking n4, and decided windows went back.

**Cause.** The gate asks the other nodes only if somebody knows of a later placement than the log does. That came from `data/`, which was
empty or old on all three.

**Fix.** Unless a majority of the group runs, the gate also awaits the members that the node's folder remembers (`Peers.rememberedMembers`).

**Test.** `NodeReplacementTest.emptiedFoundersDoNotStartAGroupAgainBehindTheirSuccessor`, seen to fail.

**Cost.** After a restore from before a replacement, the successor must run too, or the gate be overridden.

The first try gave the gate the folder's placement version. A restore then waited for every dead spare, which `RestoreTest` caught.
