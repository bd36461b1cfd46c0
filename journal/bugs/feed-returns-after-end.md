# feed-returns-after-end

- **Found by** an independent tester (a model).
- **How it showed.** A feed that came back was `blind`.
- **Cause.** `end` forgot its number.
- **Fix.** An ended feed is kept. See [the design](../positive-word.md).
- **Test.** ResentLinesTest.
- **Cost.** None.
