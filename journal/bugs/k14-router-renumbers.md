# A router that renumbers packets hid a picture or a recording

**Found by** a reading of the code.

**How it showed.** With the one packet lost and no gap in the numbers, the log had neither a collect nor doubt.

**Cause.** Only a gap in the numbers made the agent ask.

**Fix.** The answers of each second show the recording, and a total that runs ahead. That total waits 2 s for late reports, and a report pays only for
the span that holds it.

**Test.** `UnannouncedStateTest`.

**Cost.** The questions. A camera that keeps no total shows a lost picture only by the next one's number, which marks the Clears in between.
