# One camera ended another's recording

**Found by** an independent tester (a model).

**How it showed.** Camera 101 said that it was idle, or stopped, and what camera 100 filmed was Clear. A stop that was refused did the same.

**Cause.** All cameras shared one key, and an order counted when it was sent.

**Fix.** Each has its own state, and an order counts by its answer. See [the design](../camera-states.md).

**Test.** `RecordingStateTest.oneCameraEndsNoOthersRecording` and `aCommandCountsByItsAnswer`.

**Cost.** None.
