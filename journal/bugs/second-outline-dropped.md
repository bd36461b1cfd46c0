# A repair dropped a zone's second part

**Found by** an independent tester (a model).

**How it showed.** A Polygon with two separate rings lost the second, with a note that it "covers no less ground". A drone inside was Clear.
An island in a hole went the same way.

**Cause.** `Shapes.valid` subtracted every later ring, wherever it lay.

**Fix.** `Shapes.groundOf` joins three readings: the outline less its holes, what an odd number of rings enclose, and all within a ring that
crosses itself or the outline.

**Test.** `PlacesReaderTest.aLaterRingThatIsNoHoleIsGround`. The case beside it keeps a hole that strays over its outline by a rounding
error.

**Cost.** None for valid polygons.

**Options and wrong guesses.** Filling every ring would give false Violations in true holes. Winding cannot tell a hole from an outline,
since files come in either.
