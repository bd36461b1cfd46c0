# A change that was dated in the past lost a collect that had been thinned out (open)

**Found by** a reading of the code.

**How it showed.** In a scripted shard, three collects of one kind lay in one lookback. A change took back the last, and the middle one no longer
counted: a false Clear.

**Cause.** Three steps let the first and the last sighting of a lookback stand for the rest: the archive's thinning, the check for facts that it
already has, and a stripe's outbox. The third was found by the test, once the other two were fixed.

It needs a change that is dated in the past, into time of which the shard has decided no window at any place.

**Tried, and undone.** The shard thinned only sightings before the latest window that any of its places had decided, and an outbox joined sightings only
within a window. The test passed. But a shard that could decide nothing then kept two sightings of a kind for each site and window, and in `DenseReplayTest` all
three nodes ran out of memory. That was the worse bug.

**Left to try.** When a change takes back a sighting, have the squads report that site's sightings again from the start of its lookback.
Thinning only a place's own settled windows would hold a whole lookback in memory whenever one agent is jammed.

**Test.** `WithdrawnFactTest.norIsAnArchivedOne` and the test after it, expected to fail.
