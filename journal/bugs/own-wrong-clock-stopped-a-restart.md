# A node that restarted beside a dead one never served, if its own clock was wrong

**Found by** an independent tester (a model): `own_wrong_clock_stops_restart_beside_dead_node`. With n3 dead, n2 came back 1 s ahead and awaited "the time" for good.

**Cause.** The partner's agreed time could only confirm the node's own clock, and never replace it.

**Fix.** A node that has never had an agreed time takes its partner's, once it has read that to within 100 ms. Two clocks stand behind it.

**Test.** `ClockVotesTest.aNodeWhoseOwnClockIsWrongTakesThePartnersAgreedTime` failed first. The partner then restarts too. The script exits 0.

**Cost.** It waits for `cluster finalize`, before which no answer has the agreed time.

**Options.** Following the partner's time for good would let two nodes follow each other, each a little earlier in every round. Taking the first answer would keep the error of a slow
one, and a starting node's are slow.
