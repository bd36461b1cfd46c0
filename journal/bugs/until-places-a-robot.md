# After a restart, an until hides a gap between fixes (open)

**Found by** [the agent's property test](../whole-agent-test.md), seed 1002370.

**How it showed.** A robot acted in a cell and left it while its agent was down. The log kept it there until its next fix: a false Violation.

**Cause.** A silence of over 3 s gets a blind, so that no stay is proved across it. A start counted the silence from the moment until which the log was complete.
That is the `until` of a last `blind` or `off`, and an event that still waited for a feed was earlier.

**A fix** would start `Recorder`'s `placedMs` at the log's end after such an event. The bug was found too late for a tester to try that.

**Test.** `ReturnFromOffTest.anOffsUntilDoesNotPlaceARobotThatHasGoneOn` and the same for a blind, which are expected to fail.
