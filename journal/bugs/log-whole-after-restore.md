# After a restore, `evidence` left out lost events and exited 0

**Found by** an independent tester (a model), on real processes: a robot emitted after the backup, and was switched off.

**Cause.** [The check](log-whole-after-take-over.md) went by the region's epoch, which only a take-over raises. A plain cluster did not have it at all.

**Fix.** `AwaitedLogs` goes by the start of the present history, on every cluster. A period that begins after a restore is whole, or one stored robot would spoil every later question.
That does not hold for a take-over, whose old epoch may have run on. For the same reason only a take-over holds up a backtest: after a restore it reads Unknown from the missing markers.

**Test.** `ExcusedAgentsTest.itsLogIsNotWholeForTheTimeThatARestoreLost`, written with the fix. The tester's script gave exit 0 before, and gives 4 now.

**Cost.** While a stored or dead robot is unheard and not declared lost, `evidence` prints all that there is and exits 4, if its period begins before the restore and is not sealed.
The error keeps the old sentence within it, since clients of 0.6.0 know it by those words.

## Two lost disks that cost no order

They begin no new history, so the query still exited 0. `AwaitedLogs` now also goes by the time that the node's own shard members have committed as lost.
`DisasterTest` had pinned the 0 on real processes, and now gets 4. `ExcusedAgentsTest` shows that sealed times, later times, and a power cut with one lost disk stay whole.

**Cost.** Two emptied disks count as a loss even beside a third that is up to date, so there too an agent that is unheard since gives exit 4.

**Still open.** The shard commits its loss only after the replicas answer again: 2.8 s later in the simulation, where `notEvenAsThoseNodesStart` is expected to fail.
By a reading of the code, a replica also never hears of it if none of its node's shards lost two members, as can be in a cluster that is not in trios.
Refusing evidence until the shards decide would close the first gap, but at every restart of all nodes, and was not tried. The second needs replicas to note their own loss, which is a new stored format.
