# After a restore, `evidence` left out lost events and exited 0

**Found by** an independent tester (a model), on real processes: a robot emitted after the backup, and was switched off.

**Cause.** [The check](log-whole-after-take-over.md) went by the region's epoch, which only a take-over raises. A plain cluster did not have it at all.

**Fix.** `AwaitedLogs` goes by the start of the present history, on every cluster. A period that begins after a restore is whole, or one stored robot would spoil every later question.
That does not hold for a take-over, whose old epoch may have run on. For the same reason only a take-over holds up a backtest: after a restore it reads Unknown from the missing markers.

**Test.** `ExcusedAgentsTest.itsLogIsNotWholeForTheTimeThatARestoreLost`, written with the fix. The tester's script gave exit 0 before, and gives 4 now.

**Cost.** While a stored or dead robot is unheard and not declared lost, `evidence` prints all that there is and exits 4, if its period begins before the restore and is not sealed.
The error keeps the old sentence within it, since clients of 0.6.0 know it by those words.

**Still open.** Two lost disks that cost no order begin no new history, so there the query still exits 0. Only the shards know that time. No fix was tried.
