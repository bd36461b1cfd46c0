# An early return overturned a region's Clear with no mark

**Found by** an independent tester (a model).

**How it showed.** A sealed `off` made the window Clear, and the robot's return made it a Violation.

**Cause.** An agent's Clear is not recorded, so nothing could mark it.

**Fix.** The shard notes each breach that arrives for a window in which its agent was already sealed. Roll-ups of that window are marked
`contradicted`.

**Test.** `ExplanationTest.aBreachMarksOnlyTheWindowsInWhichItsAgentHadBeenClear`.

**Cost.** One range for each such run of windows in a shard's state.

A roster change that is dated in the past had [the same effect](backdated-agent-overturns-region.md).
