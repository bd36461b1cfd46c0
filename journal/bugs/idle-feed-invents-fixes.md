# idle-feed-invents-fixes

- **Found by** an independent tester (a model).
- **How it showed.** A camera's `alive` repeated a flying drone's old fix.
- **Cause.** A feed with no `concerns` reported positions.
- **Fix.** Only the source of the latest position can say that the robot has not moved. See [the design](../positive-word.md).
- **Test.** SourcesTest.
- **Cost.** A separate watchdog must name `position`.
