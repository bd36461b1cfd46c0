# A change that was dated in the past lost a collect that had been thinned out

**Found by** a reading of the code.

**How it showed.** In a scripted shard, three collects of one kind lay in one lookback. A change took back the last, and the middle one no longer
counted: a false Clear.

**Cause.** Three steps let the first and the last sighting of a lookback stand for the rest: the archive's thinning, the check for facts that it
already has, and a stripe's outbox. The third was found by the test, once the other two were fixed.

**Fix.** The shard thins only sightings before the latest window that any of its places has decided, since no change can apply earlier. An outbox
joins sightings only within a window.

**Test.** `WithdrawnFactTest.norIsAnArchivedOne`, seen to fail in both orders.

**Cost.** While a shard can decide nothing at all, it keeps two sightings of a kind for each site and window. A replay reports as many.

**Options and wrong guesses.** Thinning only a place's own settled windows would hold a whole lookback in memory whenever one agent is jammed.
