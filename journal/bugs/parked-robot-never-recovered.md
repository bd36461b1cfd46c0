# A parked robot's recovery waited for its return

- **Found by** an independent tester (a model).
- **Showed.** Navigation said `off` and closed. The camera then recovered from a crash, and its site stayed Unknown for the whole `off`.
- **Cause.** The agent gives up on a silent source only when an event waits for it. A `recovered` is not queued, so nothing did.
- **Fix.** Once all doubt within the `off` has ended, the `off` holds again, and a sign that the robot has not moved is queued at the recovery's end.
- **Test.** `RecoveryTest.aParkedRobotRecoversThoughItsOtherSourceHasClosed`, seen to fail.
- **Cost.** The verdicts come after the usual 30 s of patience.
