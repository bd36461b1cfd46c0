# One unreadable sector halted a node at every start

**Found by** an independent tester (a model).

**How it showed.** With EIO on the first 4 KiB of the ledger, a Raft log or a checkpoint, `cluster up` exited 4 each time.

**Cause.** Only the evidence store took a failed read for damage.

**Fix.** Every file of a node is read through `SalvagingDisk`, which gives zeros for the sectors that fail. The checksums then see
damage, and the existing repairs take over.

**Test.** `UnreadableSectorTest`, for each folder of a node.

**Cost.** None.

**Options and wrong guesses.** Making `Disk.readAll` forgiving would have covered a robot's spool too. There, zeros at the end would
pass for a torn write, and the spool has no second copy.
