# off-hides-restart

- **Found by** an independent tester (a model).
- **How it showed.** A restart left no doubt while the return waited for another feed.
- **Cause.** The log's last event was asked, not the robot's.
- **Fix.** The last `off` is tracked as lines come. See [the design](../positive-word.md).
- **Test.** OffPromiseTest.
- **Cost.** None.
