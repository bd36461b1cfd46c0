# sleep-during-off

- **Found by** an independent tester (a model).
- **How it showed.** A sleep gave a `blind` and a `limits` Violation.
- **Cause.** The system clock had to be exact.
- **Fix.** A leap that the cluster's time confirms is a sleep. See [the design](../positive-word.md).
- **Test.** OffPromiseTest.
- **Cost.** None.
