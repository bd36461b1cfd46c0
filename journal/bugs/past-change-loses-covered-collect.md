# A change that was dated in the past lost a collect, and gave a false Clear

**Found by** an independent tester (a model).

**How it showed.** A `mission apply --from` took back one squad's later sighting. Another squad's earlier one no longer counted either.

**Cause.** The leader had left that sighting out of the log, since its neighbours covered it. Its squad did not fold anew.

**Fix.** The leader leaves a sighting out only if its own window has one as late (`knowsForGood`). A change takes back whole windows.

**Test.** `WithdrawnFactTest.aSightingIsNotDroppedForALaterOneThatAChangeMayTakeBack`.

**Cost.** A replay logs up to two sightings of a kind for each site and window, which used to be left out if they were covered.
