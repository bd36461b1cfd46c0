# A guest's stays were judged by a row that was never in force

**Found by** the simulation: seed 21007060040 of `--region-losses`. Its take-over had no part in it. The false Clear was then found by reading.

**Cause.** A neighbour that prepares for an order gives the guest its new tags and squad. If the home abandons the order in a cut, its facts can come before its word on that.
Stays crossed whole, and the owner cut them by its own copy. A tag that was never given, or a move out of a squad with a permit, gave a false Violation. A move into one gave a false Clear.

**Fix.** The home cuts stays by its own rows as it packs them (`Fact.countedByRoster`). While a move is pending, the copy is in neither squad.

**Test.** `AbandonedOrderTest`, for both moves. The seed passed on its own commit with just this change, and is the only case for tags.

**Cost.** A cut just after a move's order lets that guest block its new squad's permitted places until the link is back. A home on 0.6.0 still sends whole stays.

**Found in the fix** by a reading of the code: a false Violation with no fault. A guest was parked under a permit, and its `off` had been exported past the permit's end. It left early, and that stay was dropped as permitted,
so nothing cut the promise short. A stay now crosses whole if time that counts follows, as far as anything has been exported (`BorderSchedulesTest.aParkedGuestThatLeavesEarlyUnderItsPermitMakesNoCrowd`, which failed before).
Such a stay is judged by the owner's copy again, so the first bug can still show where a squad's permit ends during a cut that abandons a move.
[A seed has since shown that](five-regional-seeds.md), for a tag that is given at the second try.
