# A node beside a dead one followed any clock that stepped back

**Found** by seed 21009100515, and shown by an independent tester (a model): `nodes/known_restarted_node_follows_wrong_clock`. Its other half was `nodes/wrong_clock_stops_restart_beside_dead_node`.

**Cause.** With one other reading a node took the earlier clock, with no floor. And nodes told only their machines' clocks, so one that knew the right time could not confirm it.

**Fix.** The last agreed time, carried on by the monotonic clock, is the third vote. That replaced the special bounds for a pair. An answer also tells how far its sender is held from its own clock.

**Test.** `ClockVotesTest`. The seed repeats only on its own commit, and was not run again.

**Cost.** The longer answer waits for `cluster finalize`.

**Not covered.** Two nodes that start together on one host with a wrong clock still confirm each other, if there are fewer than three hosts. Nothing there can break the tie.
