# library-hangs-after-off

- **Found by** an independent tester (a model).
- **How it showed.** With a full disk a call never returned.
- **Cause.** It awaited a sync that had failed.
- **Fix.** Library calls await none, and a failed or hung sync refuses its lines. See [the design](../positive-word.md).
- **Test.** ResentLinesTest.
- **Cost.** None.
