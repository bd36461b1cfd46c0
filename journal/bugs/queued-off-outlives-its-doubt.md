# An off that waited for a feed held beyond the blind that should end it

**Found by** [the agent's property test](../whole-agent-test.md), seed 551901.

**How it showed.** A robot said `off`, its agent was killed, and it drove into a cell and said `off` there unheard. The cell was Clear.

**Cause.** The first `off` was waiting for a numbered feed. The restart's blind began at the log's end, before it. So the `off` was the log's last word, and placed the robot once the blind was over.

**Fix.** Doubt that reaches beyond what a waiting `off` covers is logged after it too.

**Test.** `ReturnFromOffTest.aLostReturnEndsAnOffThatStillWaitsForAFeed`.

**Cost.** One more blind in that case.
