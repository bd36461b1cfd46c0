# The mission's roll-up was Clear without a jammed agent's evidence

**Found by** an independent tester (a model).

**How it showed.** An agent far from every place was jammed and passed `max_emit`. The roll-up was Clear, and then a Violation.

**Cause.** It counted `limits` Violations, and did not wait for seals.

**Fix.** It waits for every agent's seal, as a region's does.

**Test.** `MissionTierTest.theMissionsRollupWaitsForAnAgentThatBlocksNoPlace`.

**Cost.** Any jammed agent now keeps the mission's roll-up Unknown.
