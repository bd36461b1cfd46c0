# A node that first saw a new squad during a move waited for the dead leaver

**Found by** an independent tester (a model), as a lead.

**How it showed.** In simulation, one node missed the order that added a squad and heard of it with the drain that followed. The drained node died, and the move never ended.

**Cause.** A replica of a squad that began during its run was reconciled at once only if it saw epoch 0. At a later epoch it had to hear all three members.

**Fix.** A member that sees such a squad for the first time is reconciled, whatever the epoch. It has acknowledged nothing, so it has forgotten nothing.

**Test.** `NodeReplacementTest.aNodeThatFirstSeesANewSquadWhileItMovesDoesNotWaitForTheDeadLeaver`, seen to fail. Not run on real processes.

**Cost.** None.
