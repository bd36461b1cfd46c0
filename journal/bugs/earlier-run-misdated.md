# earlier-run-misdated

- **Found by** an independent tester (a model).
- **How it showed.** A run that never had the time gave a false `speed` Violation.
- **Cause.** Guessed stamps were logged as fixes.
- **Fix.** Only the same boot's clock dates them. Otherwise each is a `blind` that quotes it. See [the design](../positive-word.md).
- **Test.** DatingTest.
- **Cost.** Such a run proves no Violation after a reboot, even if its clock was right.
