# A `key revoke` that was given again after a restore locked the robot out

**Found by** an independent tester (a model).

**How it showed.** The cluster had repeated the revocation by itself. The order made a third key, so the robot was refused and its next breach was never told.
The theft also moved back to the backup.

**Cause.** The command could not tell a repeat from a new theft. A repeated `key rotate` of that agent made a further key too.

**Fix.** The folder keeps each revocation's stated time and key. While a restore is in doubt, an order with the same time or key only makes sure that the cluster has
repeated it (`LostRevocations`). A date after the first order is a new theft. Any other time, such as `-2h`, could be either: one guess locks the robot out, and the
other leaves a thief in. So it is refused, and the message gives the time for each case. `key rotate` makes no further key for such an agent.

A second tester then showed two more cases. With a `reenrol` among the lost orders, an earlier one took the robot's key for the old log, so the folder now notes the log of each key.
And the repeated revocation put in the key of a later rotation, while the robot still had the one before. It now puts in its own (`ClusterFolderTest`, `MissionChangesTest`).

**Test.** `DisasterTest.ordersThatAreGivenAgainNameTheKeysThatTheRobotsHave` and `LostRevocationsTest`. A longer form of the first was seen to fail, as was the tester's script.

**Cost.** Two files, `given-revocations.bin` and `key-logs.txt`. The order must come from a copy of the folder that is newer than the first one, as for every order that made a key.
