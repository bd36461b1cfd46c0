# late-start-two-feeds

- **Found by** an independent tester (a model).
- **How it showed.** A second feed's backlog was refused, and its windows were Clear.
- **Cause.** The first feed was trusted for all.
- **Fix.** The first feed of a late start waits for others, and what nobody reports is doubt. See [the design](../positive-word.md).
- **Test.** SourcesTest.
- **Cost.** 3 s at such a start.
