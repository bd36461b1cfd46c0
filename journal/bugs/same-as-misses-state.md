# `--same-as` missed an edit of a robot's state or position

**Found by** an independent tester (a model): `same_as_misses_state_and_start`.

**How it showed.** After a restore, the repeated order added the robot as `stored`, and its Violation was gone.

**Cause.** The digest of all the files left out what one row's digest does.

**Fix.** It leaves out only keys, which the command may make.

**Test.** `RepeatedOrderTest.filesAreTheSameOnlyWithTheSameFirstStatesAndPositions`, which failed first.
