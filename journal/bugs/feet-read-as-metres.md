# Feet were read as metres

**Found by** an independent tester (a model): `reports/row_of_units_is_ignored`, `reports/heading_that_ends_in_feet_is_metres`, `reports/layer_in_feet_is_read_as_metres`.

**How it showed.** A row of units, the heading `AltitudeFt`, and a layer with the other standard's key for its unit each gave a false Clear.

**Cause.** Five places each had their own idea of a unit, and none looked at what it had not used.

**Fix.** `Lengths` reads every length and unit. `HeightColumn` takes the unit of the cell, the heading or the row above, asks if the table speaks of feet anywhere else, and always says which it took. A layer takes both standards' keys, and refuses any other.

**Test.** `OneChangeOfTracksTest`, `OneChangeOfMissionTest`.

**Cost.** A table with feet in another column and none for its heights is now a question, which `--column amsl=HEADING:m` answers.

**Options and wrong guesses.** The old pattern wanted a non-letter before `ft`, for the sake of `alt_aircraft`; `(?i)` made that exclude capitals too. Asking for every bare height's unit would stop the documented `agl` and `amsl`.
