# A picture that an autopilot and its camera both reported counted twice

- **Found by** a reading of the code.
- **Showed.** One picture gave two collects in `SeveralSendersTest`.
- **Cause.** PX4 reports each trigger as captured unless `CAM_CAP_REPORT` is off, and each report was a collect.
- **Fix.** Beside another camera, an autopilot's report is a trigger, for which the camera's report stands. It is a picture of its own if the user vouches for a wired camera.
- **Test.** `SeveralSendersTest`.
- **Cost.** None.
- **Options.** Pairing all reports that are close in time would halve the count of two cameras that fire together.
