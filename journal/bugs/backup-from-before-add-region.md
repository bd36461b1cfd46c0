# A backup from before `add-region` gave places two owners

**Found by** an independent tester (a model): `takeover/backup_from_before_add_region_is_taken`.

**Cause.** The refusal goes by the node's folder, and a split did not bring those in `c/nodes/` up to date.

**Fix.** It does. `cluster resume` also refuses nodes that lack a split which its folder knows.

**Test.** `takeover/backup_from_before_add_region_is_refused` fails outright if the backup is taken and the sides differ.

**Still open.** Such a backup restores the whole cluster, but not the old nodes alone. Splitting its configuration afterwards was worked out from the code, and not built.
The new region exports only facts from after the halt, yet says that it has folded each place from its start (`Exports.folded`). Its agents' pieces between the backup and the halt would be on neither path, so the old side would give false Clears.
A fix needs an export of all earlier facts and doubts.
