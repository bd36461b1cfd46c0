# A late report stood for a later picture too

**Found by** [the agent's property test](../whole-agent-test.md), seed 507311.

**How it showed.** A picture was counted by the camera's total and never reported, and nothing was in doubt.

**Cause.** An earlier picture's report had come late, and fitted no span that was still owed one. It was taken for a picture that the camera had yet to count, and so cancelled the next rise of the total.

**Fix.** A report is not held to the camera's credit while a later span is owed one, since that total may have counted it.

**Test.** `PictureCountsTest.aLateReportThatATotalMayHaveCountedStandsForNoLaterPicture`.

**Cost.** At most one more second of doubt, beside one that there already is.
