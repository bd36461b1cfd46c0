# An added cell's Violation names one expired event (open)

**Found by** the simulation: retention seeds 910002207 and 920002754, in a sweep of 18,000 seeds of all kinds.

**How it shows.** A few seconds after a change of the mission, a cell's Violation names a range that begins at the last expired number of one agent. The rest of the range is stored. Whether its proof can be
exported was not checked, and it was not run on real processes.

**Cause**, from a reading and not traced. The past is folded for an added cell from the log's base. A stay begins at the event before its first run, which is then the base's carried event. That one is kept only while a breach of
limits may name it.

**Left to try.** Begin such a stay at the first event that is stored. It was found too late for a change to be tested.

**Test.** `AddedCellExpiryTest` is expected to fail.
