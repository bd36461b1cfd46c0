# Lines that could not be dated lay outside their doubt

**Found by** [the agent's property test](../whole-agent-test.md).

**How it showed.** A late action from a run that never had the cluster's time was quoted by a blind that began after it. An `off` whose return could not be dated kept the robot
in its cell, a false Violation. A sleep just after the clock was set back moved fixes by its length.

**Cause.** Such a line was taken to be no older than its run. An `off` needed no later fix. Only a forward leap of the clock counted as a sleep.

**Fix.** The blind reaches back as far as the line was late. An `off` inside such doubt is followed by doubt of the position. The kernel is asked at every leap.

**Test.** `WholeAgentPropertyTest`.

**Cost.** None.
