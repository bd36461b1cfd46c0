# A vehicle that was first heard just after the start vouched for the time before

**Found by** [the agent's property test](../whole-agent-test.md), seed 502699.

**How it showed.** The agent ran before its mission, and the link came up 1.8 s after the start. A picture in between was neither stored nor in doubt.

**Cause.** A source that is connected before the start, and speaks within 3 s, has lost nothing. That holds for a pipe and not for UDP.

**Fix.** If the vehicle has any kinds, its feed begins by saying that all before its first packet is lost. Its first event was tried, but that may be a late picture from long before (seed 739299).

**Test.** `FirstPacketTest`.

**Cost.** One more blind at each start. If it ends before the mission begins, it costs no Clear.
