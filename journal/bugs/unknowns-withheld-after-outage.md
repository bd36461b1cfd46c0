# After an outage a large fleet's Unknowns came up to 15 s late

**Found by** a reading of the manual against the contract.

**How it showed.** With 3,000 agents, a shard that had been down gave no Unknown for 6 s, however few and cheap they were. A shard that had only been without a leader for some seconds did the same.

**Cause.** On starved nodes, Unknowns once [took 70% of the shard's time](../restart.md) while Violations waited. The remedy withheld them all while the fleet might be calling in, without regard to their cost.

**Fix.** The leader times the slices that give Unknowns. While the fleet calls in they may take one second in all, and only the rest wait. The entry still says whether it announces, so logs replay as before.

With the whole standard fleet silent, a cold decider on an idle core took 384, 215 and 285 ms for the first three windows' Unknowns (60,000, 102,000 and 146,000 blockers). So the allowance holds
the two windows that can fall due in those 12 s.

**Test.** `RoutineQueueTest.afterAnOutageALargeFleetHasItsUnknownsAtOnce`, seen to fail. The test before it holds the allowance. Three real nodes with 6,000 silent agents and 100 zones were paused
for 8 s: all 100 Unknowns came within 1.1 s of their going on, and with 0.4.0 none came in 16 s.

**Cost.** Up to a second of the shard's thread, on each member, while the fleet calls in. Its effect on a restart of all at the standard load was not measured.

**What is left.** Unknowns that take longer than that, as on nodes whose cores are full, wait for up to 15 s. That is overload, and the time goes to Violations first.
