# One node's key can stop a region (partly fixed)

**Found by** a reading of the code.

**Cause.** A node stopped for good when any one node told it of a later epoch.

**Fix.** It needs that word from two machines, and asks two at a time. A stand-in counts as its host. The second may be a node that has joined since, so a region
whose atlas is old still finds out. This stops a revoked key that the region has not heard of, since no other region listens to it.

**What remains.** A key that is not revoked can give a third region a false atlas, and that region's honest nodes then all tell of the epoch.

**Tried and undone.** `AtlasNews` took a new epoch only from two nodes, and every node told its region's news. That stopped the false atlas at a third region.
But a node can commit anything in its own region, whose two honest nodes are then the witnesses: `TakeOverTest.norThroughItsOwn` still stopped west.
A first version seemed to stop that too, only because each of the three tellers happened on another node, which answered as if it had learnt.

So no count of witnesses helps. An admin's signature would not either, while a running node sees admins' tokens and could revoke west's nodes with one. It stays an open bug, since a signature by a key that no node holds was not tried.

**Test.** `TakeOverTest.oneNodeOfAnotherRegionCannotAnnounceIt`, which failed first. `oneNodeCannotAnnounceItThroughAThirdRegion` is expected to fail.

**Cost.** Old nodes that reach only one machine of all other regions go on as in a cut.
