# shared-feed-drops-action

- **Found by** an independent tester (a model).
- **How it showed.** A new picture was answered as a repeat.
- **Cause.** Content was never compared.
- **Fix.** It is compared. See [the design](../positive-word.md).
- **Test.** ResentLinesTest.
- **Cost.** A hash for each numbered line.
