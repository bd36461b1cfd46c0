# One node's key can stop a region (partly fixed)

**Found by** a reading of the code.

**Cause.** A node stopped for good when any one node told it of a later epoch.

**Fix.** It needs that word from two machines, and asks two at a time. A stand-in counts as its host. The second may be a node that has joined since, so a region
whose atlas is old still finds out. This stops a revoked key that the region has not heard of, since no other region listens to it.

**What remains.** A key that is not revoked can give a third region a false atlas, and that region's honest nodes then all tell of the epoch. Counting more witnesses
cannot help. A take-over would need the admin's signature, which no order of 0.6.0 has.

**Test.** `TakeOverTest.oneNodeOfAnotherRegionCannotAnnounceIt`, which failed first. `oneNodeCannotAnnounceItThroughAThirdRegion` is expected to fail.

**Cost.** Old nodes that reach only one machine of all other regions go on as in a cut.
