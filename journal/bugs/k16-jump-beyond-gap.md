# A jump in the middle of the events beyond a gap did not make its agent stray (K16)

**Found by** the developers, as a known issue.

**How it showed.** An agent's unsealed fix lay beyond the reach of its newest seal, and places outside that reach were Clear.

**Cause.** A new seal was compared only with the ends of each range beyond a gap.

**Fix.** A fix that is too fast for the first of its range is kept, and judged at each seal.

**Test.** `StrayingTest.andSoDoesOneInTheMiddleOfWhatCameBeyondTheGap`, seen to fail.

**Cost.** One more distance for each event beyond a gap. A fix that is beyond reach by less than `position_error`, while its range's first is within
it, still waits for the gap to close.
