# Another node's `witness/` was reported as its `data/`

**Found by** an independent tester (a model).

**How it showed.** A node whose folder had been another's said to empty `data/`, which did not help.

**Cause.** Both folders carry the node's mark, and the message always named `data/`.

**Fix.** It names the folder that has the wrong mark. It costs nothing.

**Test.** `StolenNodeTest.anotherNodesWitnessIsNamedAsTheCause`.
