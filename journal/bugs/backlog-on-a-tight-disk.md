# One flipped bit cost a backlog a whole file, and all later sealing

**Found by** a reading of the code, and shown by an independent tester (a model).

**How it showed.** `suspects/known_damaged_backlog_stops_sealing`.

**Cause.** The second copy was left out unless the disk had room for a whole spool besides. One damaged block made the reader drop its whole file.

**Fix.** An event leaves memory only once both copies are durable. The reader takes every sound block.

**Test.** `PagedSpoolTest.aFlippedBitCostsNothingOnATightDiskNorOneInEachCopy`.

**Cost.** A tight disk holds half as long a backlog before lines are refused, with doubt.

**Options.** A `blind` cannot take the lost numbers: the newest marker is sent first, and signs a digest of them. If both copies of a block are lost, the agent names the numbers and must be enrolled again.
