# A recording outlived a reboot

**Found by** an independent tester (a model).

**How it showed.** After a battery swap in mid-recording, 200 invented collects gave a Violation.

**Cause.** Nothing cleared the latch.

**Fix.** A reboot or a silence makes the camera not known. See [the design](../camera-states.md).

**Test.** `RecordingStateTest.aRecordingIsNotKnownToOutliveAReboot`.

**Cost.** None.
