# A drain destroyed the region that the node stood in for

**Found** by an independent tester (a model): `takeover/drain_of_host_loses_region`. After a take-over, the partner's three nodes were replaced one at a time.
Each drain said "holds nothing", and the lost region's events and verdicts went with the third.

**Cause.** Stand-ins are in the atlas. Drain, revoke and `cluster ready` read only the placement of the node's own region.

**Fix.** `Duties` lists what a machine does for other regions. `NodeChanges.drain` refuses a host, and names the two ways to free it. `RevocationGuard` asks again,
since a take-over can come between a drain's order and its end. `Settling` waits for hosted regions, and ends no drain while a mirrored region is silent: the image may be all that is left of it.
`Handover` no longer says "may be wiped" of a host.

**Test.** `StandInHostsTest`.

**Cost.** A drain exits 4 while the region that it mirrors is cut off, though its work has moved. `add-region` for a borrowed name waits for the hand-back.

**Options.** Moving the stand-in to another host would need no new machine. But a stand-in can only be born from an image, at a take-over, so that is a new feature.
Waiting until the mirror is whole again was dropped: an image moves only after the revocation, so with a dead node on each side the drain would never end.
