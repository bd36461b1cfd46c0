# A camera that took over 10 s to roll was never asked again

**Found by** a reading of the code.

**How it showed.** It accepted a start, said idle for 10 s, and then filmed with no collect and no doubt. A recording that ended by itself went on collecting.

**Cause.** The agent asked only while a camera was not known.

**Fix.** It asks every camera each second, and doubts the time since the answer before. Where nobody asks, as in a log, "idle" after a start holds for 2.5 s.

**Test.** `UnannouncedStateTest`, `RecordingStateTest`.

**Cost.** Six small packets a second to each camera, and their answers.
