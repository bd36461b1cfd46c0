# A late action that could not be dated became the place where the robot stood

**Found by** [the agent's property test](../whole-agent-test.md).

**How it showed.** With seed 201516, the pilot's `alive` after a sleep logged the place of an emission from 11 s before, 27 m away.

**Cause.** The last undated fix to come was kept for the next sign of life, whatever its time.

**Fix.** Only the newest fix is kept.

**Test.** That seed.

**Cost.** None.
