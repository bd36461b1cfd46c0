# A node that started late after a restore undid orders

**Found by** an independent tester (a model).

**How it showed.** Its backup was two revisions ahead. All nodes adopted it, a revocation vanished, and after a `mission apply` two nodes
halted.

**Cause.** Any higher revision was taken, whatever history it came from.

**Fix.** The new history's revisions are above all of the lost one. A late node whose data has a lost mission or placement stops, and says
why. See [the design](../restore.md).

**Test.** `RestoreTest.aLateNodeWithAHigherRevisionUndoesNoOrder` and `aLateNodeWithALostMissionDoesNotJoin`.

**Cost.** The control group waits until every shard has started, and 3 s more if a node is silent.
