# A `blind` did not hide what new limits allowed

**Found by** an independent tester (a model).

**How it showed.** A blind agent's row gained a kind, an emission limit and speed. The places that it could now touch were Clear.

**Cause.** A blind's doubts were raised once, by the limits of that moment.

**Fix.** If a blind lasts into an agent's new row, its fold reads the log again from there (`Lookback`), and seals no more of that agent until then.

**Test.** `OutdatedExcuseTest.aBlindThatLastsBeyondAChangeHidesWhatTheNewLimitsAllow`.

**Cost.** That agent's seals wait for the reading. The fold's snapshot is version 5.

**Options and wrong guesses.** Keeping lasting doubts at the shard would need no reading, but every blind would have to be reported for every rule,
with its concerns, and those from before an upgrade would be missed.
