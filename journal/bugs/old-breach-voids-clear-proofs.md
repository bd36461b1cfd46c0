# Under retention, an old Violation of a budget left later Clears with no proof

**Found by** an independent tester (a model).

**How it showed.** `prove` exited 2 for a Clear whose lookback was all kept.

**Cause.** The emitter's log was kept whole, and a squad mate's began at a later base. That base made the fold forget the events behind
the old total. The verifier could then never prove the old window, and windows are decided in order.

**Fix.** `Retrial` leaves out totals that end before the claims' lookback. It keeps the events behind any broken window that remains,
just before a Clear or between two.

**Test.** `ProverTest.aBreachBeforeTheBaseOfASquadMateHoldsUpNoLaterClear`.

**Cost.** Verifying a budget's Clear holds two lookbacks of events in memory.
