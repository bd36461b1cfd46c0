# A recording without positions was Clear

**Found by** an independent tester (a model).

**How it showed.** Under GPS jamming the autopilot sent no position for 24 s, while the camera said that it recorded. The site below was
Clear.

**Cause.** Video made a collect or doubt only when a position came.

**Fix.** Any frame moves video on. Over 2 s without a position is doubt.

**Test.** `RecordingStateTest.aRecordingGoesOnWithoutPositions`.

**Cost.** None with the one position a second that the manual asks for.
