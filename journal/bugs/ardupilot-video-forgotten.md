# ArduPilot's recording was forgotten at a restart

**Found by** an independent tester (a model).

**How it showed.** The agent restarted while the vehicle filmed, asked, believed "idle", and the site was Clear.

**Cause.** An autopilot's "idle" was doubted only after a start that this run had heard.

**Fix.** After a restart, a lost packet or a silence, `Recordings` wants an accepted stop, a reboot, or word that the camera takes no video.

**Test.** `RecordingStateTest`.

**Cost.** A camera on the autopilot that can record is in doubt from each such gap until a stop. See [the design](../camera-states.md) for what is still open.
