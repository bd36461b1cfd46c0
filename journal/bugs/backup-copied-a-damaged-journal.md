# A backup copied a damaged journal under a fresh checksum

**Found** by an independent tester (a model): `backup_copies_new_damage_in_silence`. The restore lacked 17 of 276 acknowledged events.

**Cause.** A backup read only the segments. A running node serves the newest events from memory, so nothing reads a journal before a start. The ledger was copied unread too.

**Fix.** Before the copy, each stripe writes what it has in memory to a segment, after which no start reads those journals. The ledgers are read beside the segments.

**Tests.** `UpToDateApiTest.aBackupCopiesNothingUntilTheJournalsAreWrittenAnew`, `LedgerTest.damageSinceTheStartFailsOneReadingThrough`.

**Cost.** One short segment for each stripe and backup. Raft logs are still copied unread: a restore takes a damaged one for an older backup, and doubts the time since.

**Options.** Reading the journal back cannot tell a damaged last frame from its end, and would only refuse where this mends.
