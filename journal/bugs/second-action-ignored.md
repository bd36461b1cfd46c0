# A `collect` with an `amount` counted for no budget

**Found by** an independent tester (a model).

**How it showed.** An active scan was written as one line with a `kind` and an `amount`. It counted only as its type, and the other rule was Clear.

**Cause.** Only a position or an unknown type was checked for the fields of an action.

**Fix.** Traces and the agent refuse such a line, and say to write two. The agent records the refusal as doubt. A client that encodes events itself is not checked: there the
second field is one of the other fields.

**Test.** `MisreadInputTest.aLineWithTwoActionsIsRefused`.
