# A restore revived a used join token

**Found by** an independent tester (a model): `restore_revives_used_join_token`. A second machine then replaced the joined robot's key.

**Cause.** `resume` gives the robot its key back by a plain rotation, which leaves the backup's token unused.

**Fix.** A token of an earlier history is refused for a robot whose key has changed since it was made.

**Test.** `InvitationsTest`.

**Options.** Ending every token at a restore or a take-over would also cover a join that no folder has heard of. But that robot needs its token to join again, as do those that have yet to join.
