# A stray that went dark blocked nothing abroad

**Wrong answer.** A false Clear. An agent that is sealed outside its `range` can reach any place from there. Other regions heard of it only by its pieces, and with no rule about cells a fix is none.
So it could hover over their site, and then be jammed, go blind or act with no fix, and the site stayed Clear.

**Fix.** Each fix outside the bound, each doubt that starts from one and each overdue marker after one give a notice of how far the agent may have got. The radius doubles, so a silence of days gives a dozen.
An owner with a place in it waits until it has the agent's row and coverage.

**Test.** `BorderSchedulesTest.aStrayThatGoesDarkCanReachAnyPlace`.
