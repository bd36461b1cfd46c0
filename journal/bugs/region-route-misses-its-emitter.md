# A region's route missed a budget that its agent broke beside a louder one

**Found by** an independent tester (a model).

**How it showed.** The route of the south was never paged.

**Cause.** A budget's record names only enough events to prove it, and the regions came from those.

**Fix.** The breach also concerns each region with an agent whose roster row lets it have emitted in the zone (`EmitterRegions`).

**Test.** `PagingTest.aBudgetsBreachConcernsEveryRegionThatCanHaveEmittedThere`.

**Cost.** A region's route gets budget breaches in which it had no part, unless areas, `max_emit` or distance rule that out. The roll-up's
`part_in` still lists only the agents that a record names.

**Options and wrong guesses.** Naming every emitter in the record is exact, but needs an answer from every squad after the Violation is out,
and a new ledger format. The record's `missing` lists nearby agents only while they are unsealed. Asking the shards from the alert sender
would make incidents differ between nodes.
