# An added place kept a doubt that a later event had lifted

**Found by** `sweep --arrivals 1`, seeds 139 and 176: Clear in one order of arrival, and Unknown for good in another. The Clear was right.

**Cause.** A lookback raises the doubts of the past with a tracker of its own, which never saw the fix that came after the change. A fix or a `recovered` that the ordinary path
reported before the lookback's doubt was also ignored, since the place had nothing to lift yet.

**Fix.** A lookback ends by repeating the lifts of the events that overtook it, and hands the doubts that still await a fix to the ordinary tracker.

**Tests.** `AmendedMissionTest.aRecoveryThatOvertakesTheLookbackLiftsItsDoubt`, and seed 176 in `SimulationTest`.
