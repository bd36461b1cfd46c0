# A thief's Clears stay unmarked if the agent was enrolled again before the theft (open)

**Found by** an independent tester (a model).

**Cause.** `KeyTheft.logsIn` leaves out a log whose service was over at the theft, though it still owed markers.

**Left to try.** Date each log's revocation by itself. One date for all logs would mark every Clear since the old log's loss when only the new key is stolen.

**Test.** `tests/known/readers/theft_after_reenrol.py`, expected to fail.
