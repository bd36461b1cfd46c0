# Doubt went beyond what the orders allowed, and marked right Clears

**Found by** the simulation (`--retention 1`, seeds 810000035 and 810000149, and `--changes 1`, seed 1820000329): about 4 seeds in 1,000 marked a Clear of an honest fleet.

**How it showed.** An agent's speed was raised from 28 s, and its doubt from 17 s to 22 s then reached a cell that had been Clear. An agent that was
declared lost delivered an `off` with no fix, and cells were in doubt until its `until`, after the agent's service.

**Cause.** A doubt's reach went by the loosest of all later rows. Only a `blind` ended with the service.

**Fix.** Reach at each time goes by the rows up to then. For a cell, the lack of a fix ends with the service too.

**Test.** `OutdatedExcuseTest.butNoneHidesItBeforeTheChange` and `StoredPastTest.anOffWithNoFixLeavesNoCellInDoubtAfterItsAgentIsRetired`. Neither was run on real processes.

**Cost.** None.

**Options and wrong guesses.** A first fix took the rows up to the doubt's end. That still let a later row widen its start. It was also unsafe for late doubt, which is
bounded by a later fix and so by the rows up to that (`andSoDoesALateOneThatOnlyAFixAfterTheChangePlaces`).
