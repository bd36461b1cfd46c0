# `recover` passed over parts of the log that it was given

**Found by** an independent tester (a model), who tried the new call. No release had it. The tests are in `robot-clients/tests/wire.py`.

| how it showed | cause | fix |
|---|---|---|
| A missing picture was left out, and its window Clear | It lay before a `blind`, an action with no `t`, or the last 256 | A `blind` bounds only the span. Older actions are counted: a log with another count is refused, and one with more is doubt |
| Doubt was lifted over a `blind` that only the log had | Only actions were read | It is recorded, and the span begins after it |
| A picture counted twice | It was of the new run, and on its way to `record` | Such a log is refused until it has been recorded. Leaving it out would lose it for a program that never does |
| The call did nothing after a clean run | That run forgot the crash | The file keeps it until a `recovered` |

**Cost.** A program that keeps only the end of its log must use `record` and `recovered`.
