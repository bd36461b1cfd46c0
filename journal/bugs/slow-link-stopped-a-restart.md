# A slow link kept a node with a wrong clock from serving

**Found by** an independent tester (a model): `slow_link_stops_restart_with_wrong_clock`, with a dead third node and 60 ms each way.

**Cause.** The node [took its partner's time](own-wrong-clock-stopped-a-restart.md) only once it had read it to within 100 ms, which such a link never allows.

**Fix.** After 3 s the best reading does. The node takes its earliest end, so it is behind by at most one way's delay and never ahead, as it would be among three. A reading that is twice as close replaces a rough one later.

**Test.** Three cases in `ClockVotesTest` failed first. In the script the node served after 8.4 s, 72 ms behind its partner. The tests replace it.
