# The rehearsal's test failed on busy cores

**Found by** `.ci/run`, which refused a release for it: `RehearsalTest.itBreaksEveryRuleButNoLimit` saw Violations of the sites and the cells, and none of the zones.

**Wrong guess.** The trace depends on the millisecond in which it starts, so some starts might break no budget. The oracle breaks every rule in all 50 of them.

**Cause.** It also showed that the other two rules are broken by the first backlog, and the budget only after two to four seconds of live play. A rehearsal ends by the clock after 13 s, however far it has come.
CI runs the test beside the simulation, on the same cores and without the optimising compiler. So the test measured what the machine had to spare. On two cores it failed twice in two runs, there for not ending in 15 s.
The product is right to give up: a rehearsal only warms code.

**Fix.** The test's rehearsal goes on until the reader has seen three rules broken, and then stops its leader and ends as any other. It passed four times in four on two cores, and twice in two on one, in up to 57 s.
`RehearsalTraceTest` holds the whole trace against the oracle: every rule is broken before the outage, and no limit ever.

**No longer checked:** that a rehearsal ends within 15 s on the test's machine. No promise rests on that.
