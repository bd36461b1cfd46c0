# recorded-then-dropped

- **Found by** an independent tester (a model).
- **How it showed.** A late picture was answered out of range, and dropped.
- **Cause.** Waiting lines were logged in order of arrival.
- **Fix.** They are logged in order of time. See [the design](../positive-word.md).
- **Test.** ResentLinesTest.
- **Cost.** They are read twice.
