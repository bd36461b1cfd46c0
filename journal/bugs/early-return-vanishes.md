# early-return-vanishes

- **Found by** an independent tester (a model).
- **How it showed.** A synced picture during an `off` was never stored.
- **Cause.** Earlier lines had to fit after the `until`.
- **Fix.** No waiting line is left out. See [the design](../positive-word.md).
- **Test.** OffPromiseTest.
- **Cost.** None.
