# Other content for an expired number is acknowledged and not stored (K6, open)

**Found by** a reading of the manual.

**How it shows.** A second account of numbers that have expired, and dated before the base, is acknowledged at once and dropped. Its marker is then
refused and is a breach, if that window's marker is kept. Any later one has the wrong digest.

**Cause.** A retransmit must be acknowledged, and the node has nothing left to compare it with.

**Wrong guess.** That no fix is possible, since telling the two apart takes a hash of each expired event. A second reader (a model) saw that a marker's digest covers the whole log.

**A fix that is not built.** Hold that acknowledgement until the link has sent a matching marker, for the base's window or a later one. An agent that will make no more
markers would have to send its last one again.

**Test.** `SquadExpiryTest.anotherAccountOfAnExpiredEventIsNotAcknowledged` is expected to fail.
