# A late emission that a proof did not need took an offender's blame

**Found by** the simulation: `--arrivals 1`, seed 77002037. Its twin, with two late fixes in a cell, came from a reading of the code.

**How it showed.** An agent whose `max_emit` had been lowered to 0 broke a zone's Clear with timely emissions. A late emission of 1 came while the shard was
fetching the proof. The Clear was marked and the `max_emit` Violation was given, but no Violation had that Clear in `contradicts`.
The other way round, two late fixes of one instant in a cell passed for a timely stay, so an agent that had broken a limit long before was named.

**Cause.** `LimitsDecider.offenceIn` went by which came last, the breach or the late record. A proof's ranges do not say which of their events it needs.

**Fix.** A breach can undermine only the windows that had ended when it came, and its agent's pieces for them have all come once it is sealed through them. A shard keeps such a
breach until 5 s after that seal (`FreshOffences`). Meanwhile it goes before a late record. A stay that has only late records counts as timely only during that time.

**Test.** `BlameTest`, of which two cases were seen to fail, and the seed in `SimulationTest`. It was not run on real processes.

**Cost.** Three numbers for each such offender, for seconds. If a needed late record comes within those 5 s, an offender with a timely piece in the proof is named for it too.
