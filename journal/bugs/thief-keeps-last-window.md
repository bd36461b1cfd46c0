# `key revoke` left the last of a thief's Clears unmarked

**Found by** an independent tester (a model).

**Cause.** A loss had come to hold [one more window](found-spool-too-close-to-clear.md) under a tolerance. A thief's seal made that Clear, and the revocation's marks ended before it.

**Fix.** Both end at `Blocking.lastLostMs`.

**Test.** `LateEvidenceTest.aRevocationMarksEveryWindowThatTheLossHadHeld`, seen to fail.

**Cost.** None.

**Not changed.** For an agent that is lost or retired, the command lists every Clear since the theft, which is more than it marks.
