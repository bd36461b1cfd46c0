# A camera's status from before an outage made a collect after it

**Found by** [the agent's property test](../whole-agent-test.md), seed 837659.

**How it showed.** A status of recording waited in a link while the agent's machine slept for 19 s. It gave collects at the waking, 10 s after the recording had ended.

**Cause.** A packet with no time of its own was dated by its arrival, though the position just before it had waited.

**Fix.** Such a packet may have waited as long. If that leaves over 3 s open, a status, an accepted order or a shutter is doubt over that span, and no more.

**Test.** `UnannouncedStateTest.aStatusThatHasWaitedThroughAnOutageCollectsNothingAfterIt`.

**Cost.** Such a shutter proves no Violation.
