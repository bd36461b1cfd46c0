# A broken budget with a long lookback stalled its stripe

**Found by** an independent tester (a model).

**How it showed.** One emission broke four zones with `within: 6h`. Their Violations took up to 10 s, and the squad got no
acknowledgement for as long.

**Cause.** `Subtotals` read all the squad's events in the lookback, for each zone in turn, in one piece on the stripe's loop.

**Fix.** One reading serves all zones, and goes in steps of one agent and span between other work. For a lookback of 20
minutes or more, the active replica reads each span of 10 to 60 minutes in the background once it is over, so an answer reads
only the lookback's two ends.

**Test.** `LongLookbackTest.noStepReadsALongLookbackWhole`. In the tester's run the four Violations now come within 0.3 s.

**Cost.** Under such a budget each event is decoded once more, at the lowest priority, and the sums are held in memory. After
a zone is added they are read again; a breach in that time waits for the reading, but holds up nothing
else.
