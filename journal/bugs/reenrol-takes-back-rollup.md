# `agent reenrol` dated in the past turns an agent's Clear roll-up into Unknown (open)

**Found by** an independent tester (a model).

**Cause.** `RollupSweep.outcomeOf` keeps a Clear only if some member is still Clear, and the old log no longer counts there.

**Left to try.** Count what the old log had sealed as the Clear that readers saw.

**Test.** `tests/known/readers/reenrol_takes_back_rollup.py`, expected to fail.
