# The `blind` of an action that could not be dated did not quote it

**Found by** an independent tester (a model).

**Cause.** A `blind` that hides no position is rebuilt with the last fix, which dropped its other fields.

**Fix.** It keeps them.

**Test.** `DatingTest.theBlindOfAnActionThatCannotBeDatedQuotesIt`, seen to fail.

**Cost.** None.
