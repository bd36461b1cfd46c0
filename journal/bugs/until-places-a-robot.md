# After a restart, an until hid a gap between fixes

**Found by** [the agent's property test](../whole-agent-test.md), seed 1002370.

**How it showed.** A robot acted in a cell and left it while its agent was down. The log kept it there until its next fix: a false Violation.

**Cause.** A silence of over 3 s gets a blind, so that no stay is proved across it. A start counted the silence from the moment until which the log was complete.
That is the `until` of a last `blind` or `off`, and an event that still waited for a feed was earlier.

**Fix.** After such an event, the silence counts from the log's end.

**Test.** `ReturnFromOffTest.anOffsUntilDoesNotPlaceARobotThatHasGoneOn` and the same for a blind.

**Cost.** None.
