# A `reset` closed a breach that went on

**Found by** an independent tester (a model): `second_reset_closes_live_breach`. Lending routes had caused it.

**How it showed.** After a take-over, a webhook for two regions got two resets from one sender, and one listed nothing.

**Cause.** A reset listed only its own route's alerts, and the receiver cannot tell by which route an alert came.

**Fix.** It lists those of every route with that address.

**Test.** `RegionalPagingTest.noResetClosesWhatAnotherRouteHasSentToTheSameAddress`. Its first form passed without the fix, as both routes carried the breach.
