# A position or a `blind` with `t` in seconds was recorded, and the place was Clear

**Found by** an independent tester (a model).

**Cause.** Only actions were checked for a time before the mission, since a position or a `blind` from then still counts. These became late records of 1970, and `alive` went on repeating the last good fix.

**Fix.** Any event that is dated before the mission and over a year ago is refused, and is doubt at the time of its arrival.

**Test.** `LateLinesTest.soIsAPositionOrABlind`, seen to fail.

**Cost.** None. The doubt of a refused `blind` covers its arrival and not its `until`, whose unit is as unsure; the reply says what to send.
