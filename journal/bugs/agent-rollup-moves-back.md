# An agent's Clear went back to Unknown when its key was revoked

**Found by** an independent tester (a model).

**How it showed.** The roll-ups of the agent, its squad and its region changed for a past window.

**Cause.** They were computed from coverage, which a revocation winds back.

**Fix.** `SealMarks` remembers how far the revoked key had sealed. Those windows stay Clear, marked by evidence `lost` and the cause `revoked_key`,
until a good key seals the log.

**Test.** `MissionTierTest.aRollupThatARevokedKeySealedStaysClearAndIsMarked`.

**Cost.** None beyond [the marks'](rollup-goes-back.md).
