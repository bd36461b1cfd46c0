# Events after the mission's end dropped out of the digest

**Found by** an independent tester (a model).

**How it showed.** The end was removed while a robot was switched off. Its next short run delivered events past the old end, and it never sealed again.

**Cause.** With no marker to come, acknowledged events were dropped at once. A restart rebuilt the digest from the last marker and the events that were left.

**Fix.** The spool stores the digest at the start of the open window, and always keeps that window's events.

**Test.** `MovedEndTest.eventsThatWereAcknowledgedAfterTheEndStayInTheDigestThroughARestart`.
