# A parked robot's `alive` broke its `off`

- **Found by** an independent tester (a model).
- **How it showed.** Its `alive` lines carried its unchanged place, and `limits` was a Violation.
- **Cause.** Each counted as a position, and so as a return before `until`.
- **Fix.** Before `until`, one within twice the `fix` tolerance of the `off` only vouches.
- **Test.** `OffPromiseTest.aSignOfLifeBreaksAnOffOnlyFromAnotherPlace`.
- **Cost.** The spool stores the place of the latest `off`.
