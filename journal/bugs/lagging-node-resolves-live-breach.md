# A node that lagged resolved the alert of a breach that went on

Found by an independent tester (a model): `load/lagging_node_resolves_live_breach`.

**Cause.** A node copies the others' deliveries apart from the feed. It knew that a breach's return had fired, still held the breach as closed, and ended every alert of it.

**Fix.** `AlertEnds` ends no news that this node has not seen. It also ends no wait while a shard is unheard, since that may wait for the same squad.

**Test.** `RegionalPagingTest`.

**Cost and options.** A `blocked` alert outlasts its cause while a shard is away. Firing again after a wrong end does not help: a receiver drops an id and state that it has seen. A stricter test of being caught up would still be a guess.
