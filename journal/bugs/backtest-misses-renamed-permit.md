# A backtest missed a permit that had run out before its place was renamed

**Found by** an independent tester (a model): `backtest_forgets_renamed_places_permit`.

**How it showed.** An unchanged export gave a Violation for permitted time.

**Cause.** Old permits were looked up under the place's present name only.

**Fix.** The look-up follows `Renamings` through each change.

**Test.** `PermitHistoryTest.aForgottenPermitIsFoundUnderAPlacesFormerName`, which failed first.
