# A restore carried out a plan that had been cancelled

**Found by** an independent tester (a model), who tried the fixes to repeated orders.

**How it showed.** The plan came 39 ms after the restore's entry, so its lost cancellation was refused. A Violation that had been shown read Clear.

**Cause.** The leader found the plan due before the doubt was raised, and nothing checked again when it committed.

**Fix.** `Plans.takeIn` itself refuses during the doubt.

**Test.** `RepeatedOrderTest.aDuePlanWaitsForItsLostCancellation`, written with the fix.

**Cost.** None.
