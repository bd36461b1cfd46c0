# off-holds-the-queue

- **Found by** an independent tester (a model).
- **How it showed.** Nothing after an `off` left the robot.
- **Cause.** Patience never ran out behind an `off`.
- **Fix.** Each other event has its own 30 s. See [the design](../positive-word.md).
- **Test.** OffPromiseTest.
- **Cost.** None.
