# A repeated order was carried out by a region that it had first passed over

**Found by** an independent tester (a model): `orders/repeated_order_counts_again_in_other_region`.

**How it showed.** A client sent a stand-down again with its `id`. It stood down a robot that had been resumed since, and a trespass read Clear.

**Cause.** A region with nothing to change records no id.

**Fix.** Each audit entry keeps the regions that were to carry the order out. A repeat learns them in its rehearsal, and goes to no other. This waits for `cluster finalize`.

**Test.** `RegionalOrdersTest.twoRegionsCountAnOrderOnceAndListAPermitOnce`.

**Options.** An empty entry in each idle region would show every order's giver and reason to people who are confined there. Passing over every region that lacks the entry would break the repeat that finishes an order which was carried out in only some.

**Found in the fix** by another independent tester (a model). `alerts add` passes over a region that is away, and says to give it again, which then did nothing (`repeated_route_passes_over_cut_region`). Such a region now counts among those that were to carry it out.
