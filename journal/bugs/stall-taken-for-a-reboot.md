# A stall was taken for a reboot, and hid a real one

**Found by** [the agent's property test](../whole-agent-test.md), seed 518775.

**How it showed.** A vehicle rebooted twice in 11 s, the second time while its packets were queued. A picture was dated 4 s early.

**Cause.** A position after a silence that is longer than its time since boot was taken for a new boot. The queue's old packets then set the clock, and the real reboot looked like packets that came again.

**Fix.** A position that has the next packet number and the next time goes on with its boot. One that has a break in its numbers may be a new boot's, though it comes in a burst.

**Test.** `UnannouncedStateTest.aRebootInAStallThatFollowsAnotherMovesNoPicture`.

**Cost.** None.
