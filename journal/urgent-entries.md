# A Violation gets an entry of its own

## The problem, traced

Most of the slowest live waits fell in a window's first second. Time stamps in the shard's thread, on the standard load from a cold
start (`6c574ff`, 40 s), showed why:

| ms into the window | 0-100 | 100-250 | 250-500 | 500-1,000 | 1,000-2,000 | 2,500-9,000 |
|---|---|---|---|---|---|---|
| share of the time spent applying entries, % | 12 | 35 | 52 | 41 | 7 | 3 |
| a commit's median, ms | 4.3 | 5.5 | 8.3 | 8.1 | 3.2 | 2.8 |
| records in a window | 27 | 87 | 268 | 2,141 | 731 | 136 |

- From 100 to 500 ms the thread was half busy and decided almost nothing. Each batch of markers had every waiting place look for its
  next blocker.
- A Violation's entry carried all reports that waited, because a stream is applied in order. It was shown after they were merged.
- Every place that a fact touched was decided in full, through some 25 objects that had left the cache.
- All three members rewrote their Raft logs on their own threads, at the same index.
- A budget cost a round trip to its squads.

**The floor.** A member takes 5,600 facts and 600 coverage entries a second, and settles 3,440 places a window. At a few cache misses
each that is about 0.01 cores. Thirty entries and thirty heartbeats a second, with their syncs, are about 0.02 more. So 0.1 for three.

## Options

| option | why not, or why |
|---|---|
| The leader searches for blockers, and the log carries the results | Followers would save about a third. But old entries must replay as they were decided, so both ways would stay for good |
| Routine work runs between entries, and a later entry publishes it | It needs a copy of each place on write, and the archive's addresses depend on the order |
| Commit a window's start early, and hold its records back until then | It would save one commit, but every query and the feed would need a second clock |
| **Copy the few urgent facts into a small entry, and slice the rest** | Facts count once and in any order, so nothing else has to know |

## What each change gained

Runs are `bench --quick` for 40 s and passed the judge. The machines had 8 cores for nodes and generator together, and one build's CPU varied
by a third between runs. Waits are of new breaches, median; worst in ms, with 15 to 35 for each rule.

**One member's work** for the same 46 s of the standard load, replayed from a recorded log on a busy machine:

| | cold, ms | warm, ms | warm, in windows' first seconds | allocated, MB |
|---|---|---|---|---|
| before | 2,561 | 1,407 to 1,487 | 923 to 956 | 335 |
| sorted arrays for sites and zones, same log | 2,646 | 1,136 to 1,532 | 756 to 1,003 | 300 |
| and tasks held while markers arrive, and unbroken places passed over; another run's log | 2,134 | 731 to 831 | 211 to 247 | 166 |

The arrays' own gain is within the noise. On real nodes the applying from 100 to 500 ms fell from 35-52% of the time to 11-21%, and an entry's
p99 from 12 ms to 6.

| nodes 40 ms apart, 2,000 agents | seed | collection | budget | crowding | all of a replay's verdicts |
|---|---|---|---|---|---|
| before | 2113 | 90; 131 | 133; 146 | 89; 146 | 1,605 |
| | 2114 | 89; 106 | 129; 146 | 87; 93 | 1,547 |
| urgent entries | 2113 | 81; 137 | 135; 159 | 88; 123 | 1,279 |
| | 2114 | 73; 92 | 130; 153 | 88; 108 | 1,122 |
| and proofs asked for beforehand | 2113 | 90; 133 | **89**; 141 | 89; 135 | 1,696 |
| | 2114 | 89; 93 | **87**; 96 | 86; 97 | 1,214 |
| and two slices in flight | 2113 | 70; 177 | 70; 119 | 69; 105 | 1,564 |
| | 2114 | 69; 73 | 68; 73 | 64; 76 | 917 |

The last two rows also have others' changes to the squad tier, which probably explain their medians.

| side by side, 3,000 agents | seed | collection | budget | crowding | shard's threads, cores |
|---|---|---|---|---|---|
| before | 2115 | 6.9; 49 | 10.8; 91 | 8.7; 39 | 0.35 |
| all of the above | | 7.2; 82 | 10.7; 45 | 8.1; 102 | 0.35 |
| before | 2116 | 7.7; 25 | 10.7; 53 | 7.6; 52 | 0.36 |
| all of the above | | 5.6; 18 | 6.8; 27 | 5.9; 31 | 0.31 |
| before | 2117 | 6.7; 111 | 8.6; 102 | 7.0; 39 | 0.33 |
| all of the above | | 8.4; 41 | 10.1; 36 | 7.4; 49 | 0.36 |

So side by side these machines show no gain that is larger than their noise. Their worst waits fall in the replay, when all cores are busy: traces
show the shard's thread losing its core for 5 to 15 ms within tasks of 50 µs.

**Packing a window's first Violations beforehand.** These are half of all live waits. Four pairs of runs with 2,000 agents, on three members each:

| from the commit to the feed, median and range, ms | before | after |
|---|---|---|
| at a calm window's start | 1.2; 1.0 to 2.8 | 0.7; 0.5 to 2.9 |
| at the start that falls in the replay | 14; 1.9 to 25 | 2.0; 0.6 to 12 |
| the median of all live waits for a collection, in each run | 7.6, 4.7, 5.4, 6.9 | 5.4, 5.1, 4.6, 5.1 |

Four earlier pairs with 3,000 agents, which also had the short reports described below, gave 9.4, 16.4, 7.1 and 13.7 before, and 13.8, 5.8, 8.2 and 8.6 after.

**Compaction** moved to the syncing thread, and members take turns. With syncs of 10 ms, a commit at a snapshot missed its usual 14 ms before, and
none does now (`CommitSpeedTest`).

**After an outage** the shard named hundreds of agents, which were only queueing for their handshakes, for every place. One start made 1.1 million such
entries, against about 8,000 in an ordinary window. Those Unknowns now wait for the next window's.

## What failed

- **Holding all tasks while markers arrive, one slice at a time.** A replay's verdicts took 1,152 and 1,178 ms, against 854 and 709. A slice of 0.6 ms
  for each commit of 3.7 left the members idle, and a backlog waited for markers that it did not need. Now only the latest window waits, and two
  slices are in flight.
- **Reports of 256 items in place of 2,048,** so that a slice could be cut finer. An entry's p99 did not move in four pairs of runs, and the slowest
  urgent commit was worse in all four. It was taken out.
- **Withholding Unknowns for any fleet** delayed them by a whole window, which can be an hour. Reading found that.
- The first profile blamed the Unknowns' blockers for a third of the work. Nearly all of that was the run's lead-in.
- **The shard's CPU is still about 0.3 cores cold,** or 0.47 on the standard load, where it was 0.49 to 0.55. With 3,000 agents, applying is only a sixth of the leader's profile
  now. The rest is flat: sockets and TLS a fifth, reading and weighing reports a fifth, then Raft, acknowledgements and hints, at 1,400 wake-ups a
  second on three members. Cold code runs about three times slower than warm.

## Not built

- **Summing a huge zone on each node.** A total is a squad's maximum, which is what makes a takeover harmless; a node's sum would count a squad twice
  as it moves. And a proof names a range for each agent, however it is gathered. With 156 squads in the zone, on one overloaded machine, the responses
  took 25 ms and their entry 21 ms to apply. At ten times the fleet that entry would hold its shard for about 80 ms in each broken window.
- **Ranges with every hot total.** A response costs about 40 ranges, and a hot zone may have thousands of urgent emissions a second. So only large
  emissions bring one, and a breach that creeps up still costs the round trip. One such breach took 46 ms. Its zone was hot,
  and it was shown 3 ms after the leader's sum crossed the budget, so the rest was spent before the shard.
- **Longer heartbeats.** Failover already misses its target.
