# A plan and an order lost each other's edits when one of them gave a new name

**Found by** an independent tester (a model): `planned_rename_and_redraw_revives_permit`, `planned_rule_rename_undoes_later_orders`, `rename_voids_pending_plan`.

**How it showed.** An ended permit came back, an added place got no more verdicts, or a planned closure never came.

**Cause.** Edits are merged by name. Only a planned new name for a place with the very same outline was followed.

**Fix.** Where one of the two drops a place or a rule and adds another over it, and the other changes the first, the later one is refused (`Successions`, `PlanConflicts`). Nothing in the files says whether it is the same place.

**Test.** `PlanAndOrderTest.whereANewNameMayOrMayNotBeTheSameThingTheOrderIsRefused`, which failed first. In the seeded test the added place lay over the removed one, and now lies beside it.

**Options.** Following more kinds of renaming, by a permit's name or a similar outline, would be a finer guess, and a wrong one is a false Clear.
