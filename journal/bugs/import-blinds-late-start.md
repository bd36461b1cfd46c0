# `agent import` put a late start's whole spool in doubt

**Found by** an independent tester (a model).

**How it showed.** A numbered feed first started after `starts`, out of range, and was killed. Its imported events all lay under one `blind`.

**Cause.** Its lines still waited for other feeds when the last doubt was raised, so that began at the start.

**Fix.** The last run ends that wait first.

**Test.** `SourcesTest.theLastRunOfALateStartThatNeverHadTheTimeDoubtsOnlyWhatFollowsItsLines`, seen to fail.

**Cost.** None.
