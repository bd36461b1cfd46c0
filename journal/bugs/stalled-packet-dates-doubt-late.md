# Doubt after a stalled packet began too late

**Found by** [the agent's property test](../whole-agent-test.md), seed 585259.

**How it showed.** A link stalled, and also lost the report of a picture. The doubt for the lost packet began 0.8 s after the picture.

**Cause.** A packet that has waited is dated by the position that follows it, which is the latest that it can have been sent. Doubt since that packet needs the earliest.

**Fix.** Such doubt begins at the position before the packet.

**Test.** `UnannouncedStateTest.aLossInAStallIsDoubtSinceThePositionBeforeTheCamerasLastPacket`.

**Cost.** It is longer by the time between two positions.
