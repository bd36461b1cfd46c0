# resend-after-end

- **Found by** an independent tester (a model).
- **How it showed.** An emission counted twice after `end`.
- **Cause.** `end` forgot the feed.
- **Fix.** An ended feed is kept. See [the design](../positive-word.md).
- **Test.** ResentLinesTest.
- **Cost.** None.
