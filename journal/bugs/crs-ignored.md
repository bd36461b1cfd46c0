# A stated `crs` was ignored

**Found by** an independent tester (a model).

**How it showed.** A zone in the Tokyo datum was read as WGS 84, 450 m off, and a drone in its middle was Clear.

**Cause.** Nothing looked at `crs`.

**Fix.** `StatedDatum` refuses any but WGS 84, on the file, a feature or a geometry, and names the command that converts it. ETRS89 and
NAD83 are within 2 m, which is under the default tolerance of a fix, so they get a note.

**Test.** `PlacesReaderTest.anotherDatumIsRefusedWhereverItIsStated`.

**Cost.** Such files must be converted first.

**Options and wrong guesses.** Converting in the product would need datum grids, and is a feature.
