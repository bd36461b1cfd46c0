# After the hosts of stand-ins were restored, neither region decided

**Found by** a reading of the code, and shown by an independent tester (a model): `suspects/known_restore_after_take_over_stops_both`.

**Cause.** `cluster backup` copied each stand-in, but `cluster restore` took no such copy. The hosts' `resume` then awaited the hosted region for good.

**Fix.** `cluster restore monday/n1@n4 c/nodes/n4` puts it inside its host's data (`BackupRestore`). The host's own restore names those that it needs.

**Test.** `BackupRestoreTest`.

**Options.** Putting stand-ins into their host's backup would not help the backups that exist. Fitting the copy as at a take-over would replace its restore mark by one that is used up, and so raise no doubt.
