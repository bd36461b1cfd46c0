# A recovery lifted a `blind` that its program had declared ahead

**Found by** an independent tester (a model), who tried the fixes to the clients. No release had it.

**How it showed.** A program said `blind` for the next 12 s, crashed later, and recovered by the manual. Those 12 s became Clear.

**Cause.** A recovery begins after the last action or `blind`. The clients cut the `blind`'s end at the moment when it was recorded.

**Fix.** They take its whole `until`. If that still lies ahead at the recovery, there is nothing to vouch for, and `recovered` does nothing.

**Test.** `wire.py`, `test_a_recovery_leaves_a_blind_that_was_declared_ahead`, for Python and C. It was written with the fix.

**Cost.** A crash within the program's own `blind` keeps its doubt.

**A `blind` of under 100 ms** was lifted all the same, as another tester showed. The recovery began at its end, and the agent widens a span by 100 ms for the error of converting it.
The agent no longer widens one that only meets a doubt's end (`RecoveryTest`). A conversion can still move it, so the clients also begin their span 300 ms after their last `blind`.
