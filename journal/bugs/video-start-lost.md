# A lost packet hid a whole recording

**Found by** an independent tester (a model).

**How it showed.** The camera's one acknowledgement of a start was lost. One second was in doubt, and a site that it filmed 28 s later was
Clear.

**Cause.** Only the gap was doubted, not the state that it could hide.

**Fix.** A lost packet makes the camera not known. See [the design](../camera-states.md).

**Test.** `RecordingStateTest.aLostPacketMayHaveToldOfARecording`.

**Cost.** The agent sends two small packets a second to a camera that is not known. A camera that never says is in doubt.
