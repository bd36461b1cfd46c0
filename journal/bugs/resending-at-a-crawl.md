# After a change of leader, a Violation waited behind reports that were resent at 16 KiB a round

**Found by** a reading of the code.

**How it showed.** In simulation, with 750 kB of reports open and a new leader 50 ms away, a live Violation took 2,367 ms. A full window is 2 MiB.

**Cause.** Each acknowledgement let only 16 KiB go again, and the leader takes reports in order.

**Fix.** Each round that is committed doubles that amount. A timeout or a new leader sets it back, so a slow leader is not flooded. The same case takes 655 ms.

**Test.** `ReportingTest.aBacklogOfReportsReachesADistantNewLeaderInAFewRounds` allows 1 s. Not run on real processes.

**Cost.** Not measured under load. Where a round takes over 200 ms the timeout comes first, so the amount does not grow.
