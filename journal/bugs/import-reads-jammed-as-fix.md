# `import` took `GPS jammed` for a fix

**Found by** an independent tester (a model).

**How it showed.** A logger repeated its last place under `gps_status` `GPS jammed`, and the zone beside it was Clear.

**Cause.** `FixColumn` took any value that holds `gps`, `gnss` or `3d` for a fix.

**Fix.** A value means a fix only if every word of it does. The usual words of failure mean none, and anything else is a question.

**Test.** `MisreadInputTest.aRowThatDeniesItsFixHasNone` and `aColumnThatMayTellOfTheFixIsAQuestion`.

**Cost.** Some unusual values that meant a fix are now a question.
