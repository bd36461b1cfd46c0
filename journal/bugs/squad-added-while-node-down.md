# A squad that was added while a node was down could not be read or moved

**Found by** an independent tester (a model).

**How it showed.** With n1 dead and no other fault, `evidence`, `explain` and `prove` exited 4 for the new squad, and n1 could not be
drained.

**Cause.** A new replica had to hear all three members before it was reconciled, as if its disk might be an old one.

**Fix.** A stripe starts from a confirmed placement. A squad that is not in it began during this run, so the replica has forgotten nothing,
and is reconciled at once.

**Test.** `NodeReplacementTest.aSquadThatIsAddedWhileANodeIsDownCanBeReadAndMoved`, which failed with "not yet reconciled".

**Cost.** None.
