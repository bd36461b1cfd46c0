# A client that connected again left a second seat, and doubt for good

**Found by** [the agent's property test](../whole-agent-test.md).

**How it showed.** With seed 101137, a lone client was never Clear again. So was one whose agent was killed between its connection and its first line.

**Cause.** A connection that ended before it had shown its job left a seat beside the one that it had come for. One program can hold only one.

**Fix.** A silent connection leaves no seat if one awaits its program. The only program's seats are merged.

**Test.** `SuccessionTest.theOnlyProgramMayConnectAgainAndAgain` and `aKillJustAfterAClientConnectsLeavesLastingDoubtOnlyOfAnotherProgram`, seen to fail.

**Cost.** None. A client whose command line cannot be seen is as before.
