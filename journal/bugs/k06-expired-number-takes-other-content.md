# Other content for an expired number is acknowledged and not stored (K6, open)

**Found by** a reading of the manual.

**How it shows.** A second account of numbers that have expired, and dated before the base, is acknowledged at once and dropped. Its marker is then
refused and is a breach, if that window's marker is kept. Any later one has the wrong digest.

**Cause.** A retransmit must be acknowledged, and the node has nothing left to compare it with.

**Tried.** A marker's digest covers the whole log, so a build held that acknowledgement until the link had sent a matching marker, for the base's window or a later one. It was undone, as it stopped an
honest sender for good. On real processes with a retention of 3 s, `swarm` played a trace of 600 events again. It waited at a `link` line for the first 101 to be acknowledged, and so never came to make the base's marker.
Without the change it exits 0. An agent that has lost an acknowledgement and makes no more markers would wait in the same way.

**Why no node alone can fix it.** Until such a marker comes, a second account looks exactly like a repeat, unless the node keeps a hash of each expired event. The protocol does not oblige a client to send that marker before it is answered.

**Left to try.** A new version of the protocol, with an answer that says "expired, and not compared". The agent would keep those events, stop waiting for them, and send its last marker again. The node would hash from the base up to that marker.
Clients of today's versions would still be acknowledged unchecked.

**Test.** `SquadExpiryTest.anotherAccountOfAnExpiredEventIsNotAcknowledged` is expected to fail. `aRetransmitOfAnExpiredEventCountsOnceAlsoOnAnEmptiedReplica` holds the honest case.
