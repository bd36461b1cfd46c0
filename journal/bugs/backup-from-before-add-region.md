# A backup from before `add-region` gave places two owners

**Found by** an independent tester (a model): `takeover/backup_from_before_add_region_is_taken`.

**Cause.** The refusal goes by the node's folder, and a split did not bring those in `c/nodes/` up to date.

**Fix.** It does. `cluster resume` also refuses nodes that lack a split which its folder knows.

**What that left.** Such a backup restores the whole cluster, but not the old nodes alone. Splitting its configuration afterwards was worked out from the code, and not built.
The new region exports only facts from after the halt, yet says that it has folded each place from its start (`Exports.folded`). Its agents' pieces between the backup and the halt would be on neither path, so the old side would give false Clears.
A fix needs an export of all earlier facts and doubts.

**So the command leaves no time without a usable copy.** `add-region` now backs up both sides, and then waits until each side's mirror has all that it had by then. Before, the first split of a plain cluster returned while the old nodes had no mirror at all.
The backup comes first, because a partner that is away can hold the mirror up for long. It goes into the cluster's folder unless `--backup` names another, so that the documented command keeps working. The cost is that copy's time and room.

**Test.** `AddedRegionBackupTest` loses the old nodes as soon as the command returns, and gets them back in both ways. It replaces the script, which restored the earlier backup and so could not pass.

**A renaming meanwhile.** The split looks for both sides in the roster by name, so a side that was renamed after the order got no agent. Such a change is now refused until the split (`Growth.refuseRenaming`, `AddedRegionTest`).
