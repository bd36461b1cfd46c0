# A changed or removed route never ended its alerts

**Found by** an independent tester (a model).

**How it showed.** After a new password, a `node` alert fired on at Alertmanager.

**Cause.** Nothing served a route that was gone.

**Fix.** Such a route goes on ending what it fired, when each alert is truly over, with the newest password for that address. It fires
nothing.

**Test.** `PagingTest.aRouteThatIsRemovedOrMovedStillEndsWhatItFiredAtAlertmanager`.

**Cost.** A removed Alertmanager's URL stays in the configuration.

**Options and wrong guesses.** Ending them at the removal would read as recovery.
