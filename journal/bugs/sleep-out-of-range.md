# sleep-out-of-range

- **Found by** an independent tester (a model).
- **How it showed.** Collects were stamped 300 s late after a sleep.
- **Cause.** All waiting lines took one offset.
- **Fix.** Each line knows the leaps before it, and one that they leave too wide is doubt. See [the design](../positive-word.md).
- **Test.** DatingTest.
- **Cost.** Outside Linux, [a clock that is set forward](../sleep-or-set-clock.md) before the first pong makes earlier lines doubt too. `tests/known/replaced/` has the tester's script, with a sleep that the kernel counts.
