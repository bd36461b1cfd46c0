# An `off` waited for ever for a source that had closed

**Found by** an independent tester (a model).

**How it showed.** `clients/off_waits_for_closed_source`.

**Cause.** `Merge` started no wait for an `off`, to spare a source that was shut down first any doubt.

**Fix.** An `off` waits like any event, and a clean stop gives up on the source once the marker is due. That doubt ends by itself when the source is back. The `recovered` waits for the robot's return, since it would end the `off`.

**Test.** `OffPromiseTest.anOffWaitsForAClosedSourceNoLongerThanAnyEventAndCostsNoClear`.

**Cost.** Unless that source records first, places near the robot are Unknown while it is parked. Before, all in its growing reach were.

**Options.** A client could say `end` when it closes, but that retires the source, and its actions are then unreported.
