# resend-after-clock-change

- **Found by** an independent tester (a model).
- **How it showed.** An emission counted twice after the clock changed.
- **Cause.** Repeats were known by their converted time.
- **Fix.** They are known by feed, number, content and the robot's own `t`. See [the design](../positive-word.md).
- **Test.** ResentLinesTest.
- **Cost.** About 20 KiB of spool for each feed.
