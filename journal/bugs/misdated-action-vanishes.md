# An action with its time in seconds left no doubt

**Found by** an independent tester (a model).

**How it showed.** An emission of 150 against a budget of 100 was answered `recorded`, stored as a late record of 1970, and the zone stayed
Clear.

**Cause.** Late records had replaced the refusal of old lines, and took any age.

**Fix.** A late action that is dated before the mission, and over a minute ago, is refused with doubt at the time of its arrival.

**Test.** `LateLinesTest.anActionWithItsTimeInSecondsIsRefusedAndIsDoubtNow`, seen to fail.

**Cost.** A true action from before the mission that comes that late is doubt, as in 0.4.0.
