# A stream was Clear while the agent's questions were lost

**Found by** an independent tester (a model).

**How it showed.** A camera sent its capture status by itself, and did not get the questions for 12 s. It streamed meanwhile, and five windows were Clear.

**Cause.** Only the status of captures could be overdue.

**Fix.** A camera that has twice in a row told of idle streams, however far apart, is not known once that answer is 2.5 s overdue.

**Test.** `UnannouncedStateTest.aStreamIsDoubtWhileOnlyTheStatusOfCapturesComes`, seen to fail.

**Cost.** None for a camera that goes on answering.
