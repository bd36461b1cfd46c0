# Power cuts of a robot failed by chance, and some resent lines were not stored

**Found by** an independent tester (a model).

**How it showed.** Random power cuts gave `two_accounts` in most runs. With that ruled out, up to 107 lines of a run were sent again
and not stored, all under a `blind`.

**Cause.** The first is [the spool's folder](spool-folder-not-synced.md). The second was traced in one run, for two lines. They were
unsynced at the cut, the restart took 11 s on a busy machine, and the agent had by then recorded a `blind` up to its present time. It
refused them as dated before what was already recorded.

**Fix.** The first is fixed with the folder. The second is the refusal of a late line, and this change does not touch it: the robot is
told, and the `blind` covers the line.

**Test.** `DurableFoldersTest`, for the first.

**Cost.** None.
