# A `collect` with an `amount` counted for no budget

**Found by** an independent tester (a model).

**How it showed.** An active scan was written as one line with a `kind` and an `amount`. It counted only as its type, and the other rule was Clear.

**Cause.** Only a position or an unknown type was checked for the fields of an action.

**Fix.** Traces and the agent refuse such a line, and say to write two. The agent records the refusal as doubt. For a client that encodes events itself, [the fold does](two-actions-on-the-wire.md).

**Test.** `MisreadInputTest.aLineWithTwoActionsIsRefused`.
