# With its link dead, the log passed a picture that was still to be reported

**Found by** [the agent's property test](../whole-agent-test.md), seeds 413375 and 506391.

**How it showed.** A camera took a picture, the link died before its report, and the agent was stopped within 10 s. The log went beyond the picture with no doubt.

**Cause.** Events are held for 3.5 s, in which the camera's next total shows such a picture. In a silence that time ran on, and no total came. The doubt was raised only when the link returned.
A reboot forgot the camera's last answer in the same way, as a reading of the code showed.

**Fix.** No event is released beyond a camera's last answer, a picture that is counted and awaited, or doubt that has begun. After 10 s of silence, or at a reboot, the time since that answer is doubt.

**Test.** `UnannouncedStateTest.aDeadLinkLetsNothingPassAPictureThatIsStillToBeReported` and `aRebootHidesNoPictureThatWasStillToBeReported`.

**Cost.** When a link dies, the events since the camera's last answer, about a second of them, wait 10 s in place of 3.5 s. A healthy link has no more delay.
