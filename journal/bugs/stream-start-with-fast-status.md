# A stream's first second was Clear if the camera sent its capture status often

**Found by** an independent tester (a model).

**Cause.** A stream was dated back to the last status of *captures*, which says nothing of it. And statuses under 300 ms apart never counted as regular answers.

**Fix.** It is dated back to the previous answer about streams. Regularity is measured from the first status of each answer.

**Test.** `RecordingStateTest.aStreamIsInDoubtSinceItsLastAnswerHoweverOftenTheCameraGivesItsStatus`, seen to fail.

**Cost.** None.
