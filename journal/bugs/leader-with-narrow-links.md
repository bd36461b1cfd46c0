# A leader whose inward links are too narrow keeps the lead

**Found by** an independent tester (a model). It is open.

**How it showed.** At the standard load, with 100 kB/s from each peer to a shard's leader for 12 s, a Violation came 12.5 s after its acknowledgement. With 200 kB/s each way it was 5.8 s.
Each was one run, on shared cores. In simulation, narrow links to the leader held Violations for 15 s and more in runs of 23 s, and the same links to a follower for 0.1 s.

**Cause.** In simulation, reports and Raft's acknowledgements queue on their own connections, and keep their spacing, so no timeout fires. The [echoes](leader-with-creeping-delay.md) that
would make the leader step down are small and have a connection to themselves, so they stay prompt. A detour through another member meets the same narrow link.

**Test.** `LiveWaitTest.aLeaderWhoseInwardLinksAreTooNarrowCostsUnderFiveSeconds`, expected to fail.

**No fix was tried.** The leader would have to time the loaded connections, less its own thread's delay. A mistake there changes leaders under plain overload, and that could not be tested at the
standard load before this release.
