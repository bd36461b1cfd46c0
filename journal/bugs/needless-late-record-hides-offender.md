# A late emission that a proof does not need takes an offender's blame (open)

**Found by** the simulation: `--arrivals 1`, seed 77002037.

**How it shows.** An agent whose `max_emit` had been lowered to 0 breaks a zone's Clear with timely emissions. A late emission of 1 follows within the proof's
range. The Clear is marked and the `max_emit` Violation is given, but no Violation has that Clear in `contradicts`.

**Likely cause.** `LimitsDecider.offenceIn` prefers the latest late record in the ranges, needed or not. No fix was tried.

**Test.** `SimulationTest.aLateRecordThatAProofDoesNotNeedHidesNoOffender` is expected to fail. It rests on a seed, so a fix needs a staged test.
