# The seat of a client that exited as it connected stays vacant (open)

**Found by** an independent tester (a model), in 2 of 2 runs of each form. It came with the fix that lets such a program return.

**How it shows.** The robot stays Unknown. Either a probe exits as it connects, and the advised `alive` and `end` do not retire it. Or a program says `end`,
its next start exits as it connects, and the start after that does not end the doubt.

**Cause, by reading.** That seat belongs to no program. So the retiring client holds it, and `Sources.retire` skips a client that holds a seat.
A program that restarts may take only its own seats.

**Left to try.** Let a restarting program take a seat of no program too, and let an `end` retire one.

**Test.** `SuccessionTest.aProgramThatEndedAndThenExitedAsItConnectedComesBack` is expected to fail. It has the second form.
