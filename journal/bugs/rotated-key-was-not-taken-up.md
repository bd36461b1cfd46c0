# A robot that was given its new key beside the old one went on with the old

**Found by** an independent tester (a model).

**How it showed.** `manual/rotated_key_is_not_taken_up`: all looked well until the grace ended, and the robot was then shut out.

**Cause.** Of several keys, the agent took the one that its folder's older mission names.

**Fix.** Unless it can ask the cluster, it takes the last key, if somebody has put that there.

**Test.** `ClusterFolderTest.aKeyThatWasAddedIsTakenUpUnlessTheFolderMadeItForAnOrder`.

**Cost.** A wrong last line is now refused by the cluster, where it was ignored.

**Options.** Always taking the last key would shut out a robot after a refused join or order, since each stores its key first.
