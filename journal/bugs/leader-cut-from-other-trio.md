# A leader that was cut off from some nodes held its shard's Violations

**Found by** an independent tester (a model).

**How it showed.** With six nodes, a shard's leader lost its links to the other trio and kept its followers. 21 of 40 Violations came
only when the cut healed, after 39 s.

**Cause.** Reports reached a shard only through its leader, and a follower only named that leader.

**Fix.** A stripe whose reports make no progress for 500 ms sends them through a member that has just named the leader, and the leader
answers by the way on which it last heard the stripe. A stripe with nothing to report probes when the leader falls silent, since it
must still get event requests.

**Test.** `PartialCutTest`, with the cut in both directions and in each alone.

**Cost.** Two new kinds of message to a shard. After a commit that took over 500 ms, a stripe may use one hop more for up to 30 s.
While a cut lasts, it waits up to 1.5 s every 30 s, when it tries the direct way.

**Options and wrong guesses.** Handing over the lead was the other way. But a node that can send and not receive would make every
leader hand over, for ever. Forwarding every resend would triple the work of a leader that is merely behind.
