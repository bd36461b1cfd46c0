# A place with a new name got its stated permits for the past

**Found by** a reading of the code, and shown by an independent tester (a model): `suspects/renamed_site_gets_permit_for_the_past`.

**How it showed.** One order renamed a broken site and stated a permit from the mission's start. The collects in its lookback were excused, and the Violation ended.

**Cause.** `PermitHistory` cut permits at the change only for a name that it knew.

**Fix.** Every place has its stated permits only from the change on. For the past, a new name has those of the place on the same ground that the change drops. Any other new place has none.

**Test.** `PastPermitsTest.aNewNameHasThePastPermitsOfTheOld`, for a renamed place and a renamed rule.

**Cost.** A place that one order both renames and redraws is a new place, at which all earlier pieces count.

**Options and wrong guesses.** Only cutting would have turned permitted work into a Violation at each rename, so the test has that case too.
