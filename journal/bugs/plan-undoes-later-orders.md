# A plan undid the orders that were given before its time

**Found by** an independent tester (a model): `verdicts/plan_revives_ended_permit`, `verdicts/plan_drops_added_permit`, `suspects/plan_takes_away_later_tag`.

**How it showed.** A planned limit brought back a permit that had been ended meanwhile, which gave a false Clear. It also cut a permit that had been given, and a planned
`max_speed` took away a later tag. The new test showed one more: it brought back a place that had been removed.

**Cause.** A plan stored whole places and roster rows, and put them over the present ones.

**Fix.** A plan also keeps its items as its author found them. At its time `PlannedEdit` and `FieldMerge` set only the fields that differ from that base. Permits go by name,
and tags and kinds one by one. A place that has its rule's limit counts as stating none. What was removed or ended meanwhile stays so. A field that both set is the plan's from its time.

**Test.** `PlanAndOrderTest` shares 23 edits out at random among two plans and an order, and demands the mission that has them all. It failed at its first seed.

**Cost.** A plan is up to twice as large. The base is a new stored field, so it waits for `cluster finalize`. While a plan with no base is pending, an order that changes one of its items is
refused, and says to cancel the plan and make it again: nobody can tell any more which fields its author meant.

**Options and wrong guesses.** Rewriting the pending plans at each order needs no new format, as the mission before the order can serve as the base. It forgets, though. With plans that
close a cell, open it and close it again, cancelling the second makes the third look like no change. An order that opens the cell then rewrites it, and the cell is never closed.
The first fix matched places by name alone. An independent tester (a model) then showed that a planned new name still revived an ended permit, so plans now share `Renamings` with the permits' history.
