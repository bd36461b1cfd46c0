# Doubt about emission took an idle robot's fix

- **Found by** an independent tester (a model).
- **How it showed.** Nobody reported emission. Within seconds a healthy idle robot had no fix, and cells near it were `lost` for good.
- **Cause.** A blind after a marker can carry no fix, and `alive` repeated a fix only from the log's last event.
- **Fix.** The recorder remembers the place across blinds that do not concern the position, and the next `alive` logs it again. A blind that an `alive` calls for carries the fix itself.
- **Test.** `SourcesTest.doubtAboutEmissionLeavesAnIdleRobotItsFix`.
- **Cost.** The place is kept in memory. A stop between such a blind and the next `alive` leaves no fix until the next position.
