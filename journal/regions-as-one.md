# Comparing regions with a plain cluster

The regional sweeps passed thousands of seeds while release 0.6.0 gave false Clears with no fault. `RegionsAsOneTest` was written to close that gap.

## Why the sweeps missed them

| the sweeps | so they never met |
|---|---|
| Each region amends its own slice (`RegionOrders`). No order passes through `MissionDivision` | one order with shares in two regions |
| `RandomChange.inRegion` keeps every rule's terms, and adds no rule | a region that lacks a rule, or notices under old terms |
| It only adds sites, and makes no plans | a name that ends, or a planned place |
| `RegionsCheck` passes over a proxy's Violation where the owner's Clear is marked | that readers were shown it |
| They read shards, and not a node's HTTP answers | what `Gateway` and `OrderRouter` leave out |

Their faults are rich and their orders poor. Most of these bugs needed no fault.

## The new test

Two simulated clusters run the production code in step. Whole files go to the plain one, and through the survey, the division and the rehearsals to the regional one.
Each window of each place, and each `limits` Violation, must end alike. A marked Clear may stand for a Violation only in a run with both a stray and a cut.
No region may show a proof that its owner does not.

On the code of 0.6.0, 14 of its first 30 seeds failed, and 9 of the 11 fixed schedules that it then had. With the fixes, its first 40 seeds pass.

It draws no retention, permits or orders about agents, and compares neither pages nor merged roll-ups. Those have tests of their own. A seed takes some seconds, so `./run-tests` has only a few.
