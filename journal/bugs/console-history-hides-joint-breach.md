# An agent's history was Clear in the window of its joint breach

**Found by** an independent tester (a model), in Chromium.

**How it showed.** The strip showed only `limits`.

**Cause.** A roll-up said in which places it had a part, but not when.

**Fix.** Roll-ups have `part_in_times`, and the strip shows them as Violations.

**Test.** `ConsoleAttentionTest.aBreachThatBeganAndEndedInAJamIsToldUntilItIsAcknowledged`.

**Cost.** None.
