# One `status` after a long Violation halted every node

**Found by** an independent tester (a model).

**How it showed.** A site was broken for five days, with windows of 1 s. `status` or `verdicts` then ended all three nodes
with `OutOfMemoryError`.

**Cause.** A page decoded a place's whole history before its limit applied, and the question went on to each member in turn.
The history was large since each part of a run that settled repeated the events of the whole run. Any exception in a query
halted its node.

**Fix.** A page keeps a bounded start of the place's span (`PlacePage`) and reads about 8 MiB, in stretches whose times a
member remembers (`HistoryReader`). The asker joins the runs that pages cut (`RunJoiner`). Proofs are joined only up to 256
more ranges than their windows need. An exception fails its query alone. A roll-up, which has no pages, is refused once it
would name about a million ranges.

**Test.** `PageBuilderTest`, `QueryServerTest`,
`LongSpanTest.aBreachThatSettlesBitByBitDoesNotRepeatAllItsEventsEachTime`. In the tester's run
the ledger now has 52 MB, where it had 542, and both commands answer.

**Cost.** A run with more than about 65,000 ranges comes as several records. A backlog's Violation may come as more records
in the feed.
