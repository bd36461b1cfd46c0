# A camera that was about to roll said idle

**Found by** an independent tester (a model).

**How it showed.** It accepted a start, answered the agent with "idle", and filmed a site that was Clear.

**Cause.** Any "idle" ended the doubt, and with it the asking.

**Fix.** For 10 s after a start, and 3 s after a lost packet, "idle" leaves the camera not known.

**Test.** `RecordingStateTest`.

**Cost.** That much doubt after a refused start or a lost packet.
