# One node that started with a slow clock expired a fresh backlog

**Found by** an independent tester (a model), attacking [the fix for a fast clock](wrong-clock-expires-ended-mission.md).

**How it showed.** With a retention of ten minutes, a backlog dated two hours ago arrived, and one node restarted with its clock two days behind.
Within a minute 310 of 1,908 acknowledged events had expired on all three copies.

**Cause.** Recovery turns the journal into a segment before any other clock is heard, and stamped it with the machine's time. The earlier fix guarded only
the time of a round, and not the stored stamps.

**Fix.** A segment that is written while the clock is not agreed gives no time. Like one with a damaged header, it counts as arrived by the next segment's time, or when that is first noticed.

**Test.** `RetentionClockTest.evidenceThatIsRecoveredUnderASlowClockIsNotTakenForOld`, seen to fail. It also holds that such evidence expires in the end.

The first version of the fix passed that test, and the tester's script still failed. On real threads the store recovered before the node had begun to doubt its clock.
A node now does that first (`aNodeDoubtsItsClockBeforeItOpensAnyFolder`, seen to fail).

**Cost.** What a start recovers may be kept until the next segment is as old as the setting.
