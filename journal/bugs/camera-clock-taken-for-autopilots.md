# A camera's clock was taken for the autopilot's

**Found by** an independent tester (a model).

**How it showed.** A camera that booted 8 s later reported a picture with no place. It landed 120 m back: a false Violation there, and a
false Clear below.

**Cause.** Any camera time up to 10 s behind was read by the autopilot's clock.

**Fix.** With no place and no UTC, a time over 0.5 s behind has two readings, and is doubt over both.

**Test.** `RecordingStateTest.aPictureWhoseClockMayNotBeTheAutopilotsIsDoubt`.

**Cost.** Such a picture proves no Violation.
