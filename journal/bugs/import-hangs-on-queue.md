# import-hangs-on-queue

- **Found by** an independent tester (a model).
- **How it showed.** `agent import` never ended.
- **Cause.** Its clock stood still, and so did its patience.
- **Fix.** It gives up on all feeds at once. See [the design](../positive-word.md).
- **Test.** SourcesTest.
- **Cost.** None.
