# The seat of a client that exited as it connected stayed vacant

**Found by** an independent tester (a model), in 2 of 2 runs of each form. It came with the fix that lets such a program return.

**How it showed.** The robot stayed Unknown. Either a probe exited as it connected, and the advised `alive` and `end` did not retire it. Or a program said `end`,
its next start exited as it connected, and the start after that did not end the doubt.

**Cause.** That seat belongs to no program. So the retiring client held it, and `Sources.retire` skipped a client that held a seat.
A program that restarted could take only its own seats.

**Fix.** The retiring client retires the seat that it holds. A restarting program may take a seat of no program, unless it was connected when that client exited.

**Test.** `SuccessionTest.aProgramThatEndedAndThenExitedAsItConnectedComesBack` and `aProbeThatExitedAsItConnectedCanBeRetired`, seen to fail.

**Cost.** If one program exits as it connects while another is between two runs, the other's next run holds that seat. Nothing tells that from the case above.
