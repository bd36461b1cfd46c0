# A wrong height was believed

**Found by** an independent tester (a model): `reports/height_with_thousands_mark_shrinks`, `reports/height_of_flat_fix_is_believed`.

**How it showed.** `1.250` beside decimal commas was 1.25 m, and the 0 of a 2D fix was a height. Both gave a false Clear.

**Cause.** Tracks did not share the roster's reading of numbers, nor MAVLink's reading of a 2D fix.

**Fix.** Heights go through `TableNumbers`. A 2D fix, three satellites and marks such as -9999 give no height, and a note counts those rows.

**Test.** `OneChangeOfTracksTest`.

**Cost.** Such rows are uncertain in a layer. That holds for `agl` too, though it may come from a range finder.

**Options and wrong guesses.** The roster's rule alone would refuse `512.345` in any table with semicolons. No height is 512,345, so such a cell now settles its column's mark.

**From a robot or a trace** such a mark still put its agent outside a layer. `Height` itself now takes none that is over 60 km, 99 m or more below the ground, below the deepest sea, or -999 or -9999 above the sea (`HeightTest`).
That covers agents of every release, and the event is stored as it came.

**Found in that fix** by a reading of the code. A repeated fix was known by encoding its height again, so one from an agent of 0.6.0 with an `agl` of -9999 passed for a measured fix. `Height.isAllAddedTo` takes the numbers as they were written
(`HeightTest.aRepeatedFixStaysOneWithAnImpossibleHeight`, which failed before).
