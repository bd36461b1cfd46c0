# A punctual return from `off` was a `limits` Violation

**Found by** an independent tester (a model).

**How it showed.** A robot whose clock was 2 s slow came back when that clock reached its `until`. In 4 of 12 returns the fix was stamped 1 ms before the stored `until`.

**Cause.** The two times are converted with the offsets of different pongs, and then compared exactly.

**Fix.** `Recorder.floorFor` takes the `until` as the log's end for an event that is early by at most twice the `clock` tolerance, and at most 1 s.
As at any end of the log, an event within 100 ms is moved up to it, and an earlier one becomes a late record with its own time.

**Test.** `ReturnFromOffTest.aReturnThatIsEarlyWithinTheToleranceBreaksNoLimit`, seen to fail. `anEarlierOneDoes` holds the Violation.

**Cost.** A return that really is so little early breaks no limit, and a node holds it until it is due. A clock that gains more than that during the `off` does bring the robot back early.

**Rejected.** Storing an earlier `until` would leave the last window Unknown for a robot that is off until the mission's end.

**Later.** The moved stamp [proved false stays](parked-robot-left-just-in-time.md), so the agent now stores the earlier `until` after all.
