# A hand-over dropped the verdicts of a place whose order was lost

**Found** by an independent tester (a model): `hand_over_drops_added_places_violation`. A zone that was added behind the cut was added again after `resume`, and the old nodes then said that all was handed over.

**Cause.** Only verdicts were handed over, by name. The new epoch had no place for their windows, and an order cannot add one for windows that are decided.

**Fix.** The places go first. Once the doubt has ended, the new epoch adds each for the judged windows in which it has none of that name (`LostPlaces`). Such a place has ended before it is added, so it needs no fence
in the past, and is judged from the logs like a neighbour's late copy. A record counts as left unless the new epoch shows all its windows. One that names an agent whom the new epoch lacks marks the Clear there.

**Tests.** `HandoverTest.theVerdictsOfALostPlaceAreShown`, and the one after it.

**Cost.** It waits for `cluster finalize`. A roll-up of those windows gains a place, so a Clear one can turn into what the old epoch had shown, by way of `unavailable`.

**Options.** The first fix only kept the old nodes running, and no query showed what they held. A store of orphaned records beside the ledger would have needed its own path through every query, the feed, pages and proofs.
Taking the old place's whole span would judge a place again that was removed after the take-over. Adding it during the doubt would collide with the repeated order.
