# An order that was given again after a restore made a second key

**Found by** an independent tester (a model).

**How it showed.** An agent that was added or rotated since the backup was refused once the order had been given again, and its events and Violation did not come back.

**Cause.** The command made a new pair each time, though the folder held the one that the robot had.

**Fix.** While a restore is in doubt, `mission apply`, `key rotate` and `agent reenrol` take the first key that the folder made for that name after the last which the
cluster knows. `key revoke` [has its own rule](regiven-revoke-locks-robot-out.md), since an unused key may be the stolen one.

**Test.** `DisasterTest.ordersThatAreGivenAgainNameTheKeysThatTheRobotsHave`. The tester's script failed before; the test was written with the fix.

**Cost.** One more query before such an order. If an order was refused before the one that the robot's key came from, its unused key is taken; `--key`, or the roster's column, names the right one.
