# A restart forgot a recording

**Found by** an independent tester (a model).

**How it showed.** `agent run` was restarted while the camera recorded, and later sites were Clear.

**Cause.** A new run took every camera for idle.

**Fix.** It takes them as not known. See [the design](../camera-states.md).

**Test.** `RecordingStateTest.aCameraIsInDoubtFromTheStartUntilItSays`,
`MavlinkFeedTest.asksANamedCameraForItsStatusAndFollowsAChangeOfKinds`.

**Cost.** The agent sends two small packets a second to a camera that is not known. A camera that never says is in doubt.
