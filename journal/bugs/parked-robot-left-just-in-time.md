# A parked robot that leaves just in time gets a Violation

**Found by** an independent tester (a model), on real processes. **Open.**

**An exit that is acknowledged just before the breach.** The shard judges a promised stay at the breach's instant, and by reading does not wait for the squad's report. `check` finds no Violation in the same logs.

| false Violations of 36 | `seconds` | `for` |
|---|---|---|
| exit 15 ms before | 0 | 13 |
| the same at d3c0ccaa | 5 | 5 |
| at d3c0ccaa, exits 100 to 800 ms before, as a node is killed. Those at 100 and 200 ms were hit | 8 | 8 |
| those margins with no fault | 0 | 0 |

d3c0ccaa showed a used-up budget of seconds at its instant, and not at the end of that second. That took away up to 999 ms of slack which had hidden this race, for a wait that broke no promise, so it was undone.
A fixed grace would narrow the race, and not close it under faults. Waiting for the squad's word past that instant would, and was not tried.

**An exit within 500 ms of `until`.** `OffPromise` takes that for a punctual return on a wrong clock, and stamps it at `until`, with the fix as a late record. The stay in between then proves a breach that falls there.
It showed for 8 of 8 robots, twice, and for none whose `until` was an hour away. 0.6.0 also gives 8 of 8. No fix was tried.

**Tests.** `verdicts/left_in_time_is_violation` and `verdicts/agent_restamps_early_exit`, by hand.
