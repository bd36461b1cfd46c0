# Two of three copies lay on one machine, and `cluster ready` called that safe

**Found** by an independent tester (a model): `takeover/stand_ins_share_a_machine`. One of the partner's nodes was restarting at the take-over, so another got two stand-ins. One crash then stopped the region.

**Cause.** Nothing knew that two stand-ins of one process fail together.

**Fix.** The planner counts the process beside the host and the site (`NodeLoads`), and `resume` starts a rebalancing if any set is doubled. That spreads a region which has more nodes than its partner.
While a region is on fewer than three machines, each of the partner's nodes that has none of its stand-ins offers one (`SpareOffers`). It joins empty, and the doubled one is drained and then revoked (`StandInMoves`).
That also fills the place of a revoked host. Until then `cluster ready` fails.

If the doubled machine is stolen first, its stand-ins are the region's majority, so the region cannot revoke them. The last stand-in therefore goes by its own host's placement and shuts them out, and no region sends them anything.
[A second take-over](host-dies-as-take-over-begins.md) goes on without them.

**Test.** `DutiesTest` and `StandInHostsTest`.

**Cost.** Spares wait for `cluster finalize`. A host whose stand-in was revoked by an order gets no other.

**Options and wrong guesses.** Refusing such a take-over would leave a region undecided because one node of its partner is down, and `TakeOverTest` demands that it works.
The first fix only reported it. Moving a stand-in under its old index would have needed no squad moves, but a name and its index never part anywhere else.
The returned host may have an image of the lost node. It is erased, since its Raft terms could outrank the new epoch's.
A rebalancing that began with the spare's order ended before the spare was up.
