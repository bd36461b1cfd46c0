# lines-bunch-at-start

- **Found by** an independent tester (a model).
- **How it showed.** A start in flight gave a false `speed` Violation.
- **Cause.** The start was no stall.
- **Fix.** The first lines may have waited since the process began. See [the design](../positive-word.md).
- **Test.** LineStreamTest and DatingTest.
- **Cost.** An action with no `t` that is written during the start is refused.
