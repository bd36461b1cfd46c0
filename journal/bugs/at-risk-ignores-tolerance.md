# `at_risk: false` for a window that could become too close to call (K19)

**Found by** an independent tester (a model).

**How it showed.** 900 had been emitted 2 m outside a zone of 1000, and a blocker could emit 200.

**Cause.** Only the logged state was asked.

**Fix.** `PlaceState.mayComeClose` asks the near facts and the longer lookback too, for all three types of rule.

**Test.** `ExplanationTest.aZoneIsAtRiskIfItsBlockerCouldMakeItTooCloseToCall` and `andSoIsASite`.

**Cost.** More Unknowns are at risk.
