# A window behind a fence was Unknown with `at_risk: false`

**Found by** the simulation of restores.

**How it showed.** While a restore was in doubt, an Unknown had no blockers and was not at risk, although a lost order could break it.

**Cause.** The risk went by the present mission's agents and limits alone.

**Fix.** A window behind a fence is always at risk.

**Test.** `ExplanationTest.aWindowBehindAFenceIsAtRisk`, seen to fail.

**Cost.** None.
