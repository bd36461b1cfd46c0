# A `blind` within an `off` left the places around the agent Clear

**Found by** an independent tester (a model).

**How it showed.** An agent said `off` for 70 s, and was blind for the last 60. Places 250 m away, which it could reach in 25 s, stayed Clear.

**Cause.** Its reach grew only from the `off`'s `until`, although the `blind` had ended the `off`.

**Fix.** Reach grows from the first event after an `off`, for doubts and for coverage alike.

**Test.** `OutdatedExcuseTest.aBlindEndsAnOffSoItsDoubtSpreads` and `andSoDoesItsReachIfItThenFallsSilent`, seen to fail.

**Cost.** A parked robot that goes blind puts a growing area in doubt, like any other.

**Options and wrong guesses.** The promise to stay could be read as outlasting the `blind`. But the same `blind` already overrides the promise to do
nothing, and it says that the position is not known.
