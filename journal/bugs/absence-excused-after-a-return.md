# An off excused a client's absence though the robot was back

**Found by** [the agent's property test](../whole-agent-test.md), seeds 593525, 599473 and 600097.

**How it showed.** The agent was stopped cleanly during an `off`. The robot returned, and a camera with no numbers took pictures unheard. They were in no doubt, although the numbered pilot later told of the return.

**Cause.** The camera connected first, while the `off` seemed to last, and its absence was never judged again.

**Fix.** When a line or a skipped number shows an earlier return than was known, each other client with no numbers is in doubt from then until its first word. So is each that has gone.

**Test.** `ReturnFromOffTest.aClientsAbsenceIsDoubtOnceAFeedShowsThatTheRobotWasBack`, which also has the honest case.

**Cost.** If the agent has restarted since the return, the doubt also covers the time for which such a client was connected before.
