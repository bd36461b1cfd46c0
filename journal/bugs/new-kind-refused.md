# new-kind-refused

- **Found by** an independent tester (a model).
- **How it showed.** A kind that a change had added was refused.
- **Cause.** Lines were read by the mission of the start.
- **Fix.** They are read by the latest. See [the design](../positive-word.md).
- **Test.** LineStreamTest.
- **Cost.** None.
