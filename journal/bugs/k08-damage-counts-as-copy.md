# A damaged disk counted as a copy

**Found by** a reading of the code, and shown on real processes by an independent tester (a model).

**How it showed.** A node restarted with two zeroed pages in each segment, and was ready. The other two disks were replaced, and 1,200
of 5,400 events were gone.

**Cause.** Held ranges came from the indexes alone, and the scrub reads one segment every 10 s.

**Fix.** After each start the store reads all its segments once. Until then the node is not [up to date](../up-to-date.md), and is no
copy for `status` or for a move. That also finds again whatever damage was known before the restart.
A ledger had the same gap: a start reads only its end, and the rest in the background. A node is now not up to date until that
has ended, or while damage in it is known.

**Test.** `LedgerTest.aStartReadsOnlyTheEndOfALongLedgerAndTheRestIsRepairedAfterwards`, and
`UpToDateTest.damageThatNoReadHasMetIsRepairedBeforeARestartedReplicaIsUpToDate`.

**Cost.** Each start reads all stored evidence, at half the disk's speed at most. Evidence and verdicts do not wait for that. `cluster
ready`, backups and moves do, for a time that grows with the data.

**Options and wrong guesses.** A file of known damage would not cover damage done while the node was down, and would be one more file
to be damaged. Damage that comes while a node runs is still unknown until a read or the scrub meets it.
