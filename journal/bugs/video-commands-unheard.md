# Two signs of video were not read

**Found by** a reading of the code against MAVLink's definitions.

**How it showed.** `MAV_CMD_DO_CONTROL_VIDEO` and the video flag of `CAMERA_FEEDBACK` started no recording.

**Cause.** `CameraMessages` did not know them.

**Fix.** Both make the camera not known. An answer does not repeat the order's terms, so neither proves a recording.

**Test.** `RecordingStateTest.theOlderVideoCommandIsHeard` and `feedbackOfVideoLastsUntilAStopThoughTheAutopilotSaysIdle`.

**Cost.** None.
