# A change for now was put off until tomorrow

**Found by** an independent tester (a model).

**How it showed.** With a change waiting for the next day, `mission apply` added a drone from then too, and exited 0. The drone broke a rule
at once, and the site was Clear. The manual says that such an order is refused.

**Cause.** The default time was raised to that of the latest change, however far ahead.

**Fix.** It is raised by at most one window. Beyond that the order is refused, with the time that it could have.

**Test.** `MissionChangesTest.aChangeForNowIsNotPutOffBehindOneForTomorrow`.

**Cost.** A change that is dated far ahead blocks changes for now, as it did, but now says so.
