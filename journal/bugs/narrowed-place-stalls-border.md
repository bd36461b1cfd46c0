# One zone with tags stopped a whole border

**Found by** an independent tester (a model), before any release.

**How it showed.** A guest's piece at a zone or cell with tags, permits, hours or heights made the owner drop every letter. Shared places stayed Unknown.

**Cause.** Such a fact states a version of the mission. An exported or archived one says "any", which the reader refused as too large.

**Fix.** `Hindsight.readVersion`.

**Test.** `SimulationTest.andWithEveryFormOfRule` now has regions.
