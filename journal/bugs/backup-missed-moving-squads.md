# A backup beside drains exited 0, and lacked whole squads

**Found by** an independent tester (a model).

**Cause.** Nodes are copied one by one. The takers were copied before they had a squad, and the leavers after they had erased it.

**Fix.** The command reads the placement again at its end. It exits 4 unless each squad and group has kept one of its nodes. **Test.** `NodeBackupTest`, for that rule.
