# After a change of leader, a Violation waited behind reports that were resent at 16 KiB a round

**Found by** a reading of the code.

**How it showed.** In simulation, with 750 kB of reports open and a new leader 50 ms away, a live Violation took 2,367 ms. A full window is 2 MiB.

**Cause.** Each acknowledgement let only 16 KiB go again, and the leader takes reports in order.

**Fix.** Each round that is committed quadruples that amount. A timeout or a new leader sets it back, so a slow leader is not flooded. The wait before a
timeout stays as long as it has grown until all is resent.

| one way to the leader, ms | 50 | 125 | 175 | 250 | 350 |
|---|---|---|---|---|---|
| the Violation's wait with doubling, and a timeout of 200 ms after each acknowledgement | 655 | 2,767 | 3,317 | 3,742 | 4,443 |
| now | 454 | 1,129 | 1,579 | 2,754 | 3,854 |

**Test.** `ReportingTest.aBacklogOfReportsReachesADistantNewLeaderInAFewRounds` has the first three distances, and failed at 125 ms with the first version. Not run on real processes.

**Cost.** Not measured under load. A second loss during a resending is noticed after up to 800 ms, not 200.
