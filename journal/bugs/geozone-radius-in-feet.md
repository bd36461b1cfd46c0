# A geozone's radius was read in feet with no word

**Found by** a reading of the code.

**How it showed.** An ED-269 circle under `uomDimensions: FT` came out at 30% of its number in metres.

**Cause.** `Geozones.asFeature` converts it, and said nothing.

**Fix.** The conversion stays, and each such circle gets a note with its radius in metres.

**Test.** `PlacesReaderTest.aCircleIsCoveredAndBarelyExceeded`.

**Cost.** None.

**Options and wrong guesses.** The first guess was that the unit holds only for heights. But InterUSS's reference geo-awareness service
(`mock_uss/geoawareness/ed269.py`) converts the radius by it too. Reading metres would triple such zones and give false Violations. The
standard's own text was not at hand.
