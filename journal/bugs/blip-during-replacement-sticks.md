# A short cut during a replacement made the move wait for the dead node for good

**Found by** an independent tester (a model).

**How it showed.** A survivor was cut off for 4 s as the move was fenced. It lost nothing, yet the squad kept two copies and gave no
evidence.

**Cause.** It had missed an epoch, and so had to hear all three members again, in case it had been out of the squad.

**Fix.** A node cannot join a squad without taking part in the move. One that is a member before and after has been one throughout, and
stays reconciled.

**Test.** `MoveTest.aSurvivorThatMissesAnEpochDoesNotWaitForTheDeadLeaver`, seen to fail.

**Cost.** None.
