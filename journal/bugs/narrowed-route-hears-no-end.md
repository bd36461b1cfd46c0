# A webhook that was narrowed to one region never heard the ends of another's alerts

**Found by** an independent tester (a model): `narrowed_route_never_hears_end`.

**How it showed.** The pager held a breach that was over.

**Cause.** The other homes remove the route, and a removed webhook gets nothing more.

**Fix.** A route that goes on elsewhere at the same address keeps that in its history, and is sent its ends.

**Test.** `RegionalPagingTest.aWebhookThatIsNarrowedToAnotherHomeHearsTheEndsOfItsAlerts`, which failed first.

**Cost.** That home keeps the address and its secret, as it does an Alertmanager's.
