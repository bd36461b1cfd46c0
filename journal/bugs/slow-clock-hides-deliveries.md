# After the alerts' sender had started with a slow clock, the others stopped copying its deliveries

**Found by** an independent tester (a model).

**How it showed.** At the next take-over, breaches that had been resolved paged again.

**Cause.** Deliveries are numbered from the machine's clock at the start, and the others asked only for numbers above those of its earlier run.

**Fix.** Each page names the run, and a new run is copied from its start (`DeliveryCopier`).

**Test.** `DeliveryCopierTest`, seen to fail.

**Cost.** One more request after a member's restart.
