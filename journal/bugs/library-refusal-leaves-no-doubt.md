# library-refusal-leaves-no-doubt

- **Found by** an independent tester (a model).
- **How it showed.** A collect at NaN threw, and the site was Clear.
- **Cause.** It threw before the agent heard of it.
- **Fix.** NaN is no fix, and any other defect is doubt. See [the design](../positive-word.md).
- **Test.** MisspeltActionTest.
- **Cost.** Such calls throw `NotRecordedException`, not `IllegalArgumentException`.
