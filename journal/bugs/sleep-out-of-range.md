# sleep-out-of-range

- **Found by** an independent tester (a model).
- **How it showed.** Collects were stamped 300 s late after a sleep.
- **Cause.** All waiting lines took one offset.
- **Fix.** Each line knows the leaps before it, and one that they leave too wide is doubt. See [the design](../positive-word.md).
- **Test.** DatingTest.
- **Cost.** A clock that is set forward before the first pong looks like a sleep, so earlier lines are doubt too. The tester's script awaits stored collects, so it cannot finish; it has no replacement yet.
