# A node with old damage was ready, and was backed up in silence

**Found** as the stated cost of [the quick start](../quick-start.md), and shown by an independent tester (a model): `suspects/known_old_damage_counts_as_copy` and `suspects/backup_copies_old_damage_in_silence`.

**Cause.** A start read the latest 64 segments, and a backup none.

**Fix.** After those 64 the store reads all the rest, and only then is its node up to date. A backup has it read everything again beside the copy. If that finds a loss too late to repair,
the archive ends with the cause in place of its checksums.

**Tests.** `OldDamageTest`, and `AgedStoreTest`, one of whose tests had demanded that old damage go unnoticed.

**Cost.** `cluster ready` again waits in proportion to the history: 3.5 s for five hours, and by that an hour or two for a month. Serving, moves and the mirror do not wait for it.

**A wrong guess.** Checking each segment's checksum as it is sent looks cheaper. But repair appends, and leaves the damaged file in place, so such a node could never be backed up again.
