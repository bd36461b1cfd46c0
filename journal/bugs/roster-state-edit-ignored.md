# An edit of a robot's `state` was ignored

**Found by** an independent tester (a model): `manual/roster_state_edit_is_ignored`.

**How it showed.** A robot that the files put in service stayed stood down, and trespassed under a Clear.

**Cause.** The order refuses that edit, but a row's digest leaves the state out, so the row was never sent.

**Fix.** `MissionPatch` sends such a row, as it did for a key. The refusal names `agent resume`. The third field that a digest leaves out, the first position, gets a note.

**Test.** `MissionPatchTest`.

**Cost.** None.

**Options and wrong guesses.** A resume needs a time and a place, which the row does not give. To put the state in the digest would outdate every `mission.seen`.
