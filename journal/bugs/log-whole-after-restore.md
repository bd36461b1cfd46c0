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

## The replicas' own word

The shard committed its loss only after the replicas answered again, 2.8 s later in the simulation. A replica never heard of it if none of its node's shards had lost two members.
Refusing evidence until the shards decide would have closed the first gap, but at every restart of all nodes.

Now a node knows that its data went back (`DataAge`), says so in each `Roll`, and a replica that finds two such members stores the time before its barrier passes (`LostCopies`).

| choice | why |
|---|---|
| The count rises every 5 s, and not only at each start | A copy of a running node's data has the count of that same run, so counting starts would miss it. It costs two small synced writes in 5 s, outside the mirror |
| The loss is noted when the barrier would pass, and not at the second answer | The third answer may say that its node holds every event, as one of a pair. Then nothing is lost |
| The question passes a barrier of its own | It is asked before the pages are read. A node that was paused through the loss would otherwise learn of it only from the pages' barrier, too late |
| It has a third answer, `UNSURE` | The first version took "cannot ask my peers" for "lost just now". But clients take that error as final, and would not have tried another replica |

A node that loses `witness/` with its data looks new. Calling every disk that has never reconciled "refilling" was weighed, and would have found a loss at each first start.

**Tests.** `LostCopiesTest`, whose shard is on other nodes, and `ExcusedAgentsTest.notEvenAsThoseNodesStart`, now also with older copies.
The new worker changed which node leads in `afterTwoLostDisksBesideANodeThatRanOn`. Its third node then had an unconfirmed copy from the robot, and rightly proved the Violation. The test now cuts that node from the robot too.
