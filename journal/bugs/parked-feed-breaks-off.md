# parked-feed-breaks-off

- **Found by** an independent tester (a model).
- **How it showed.** The agent's own `blind` gave a `limits` Violation.
- **Cause.** A quiet feed was `blind` during an `off`, and any event broke that.
- **Fix.** An `off` excuses silence, and a `blind` with no fix breaks none. See [the design](../positive-word.md).
- **Test.** OffPromiseTest.
- **Cost.** None.
