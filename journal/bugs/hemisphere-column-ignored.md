# `import` read west as east

**Found by** an independent tester (a model).

**How it showed.** A logger's unsigned degrees, with `N/S` and `E/W` columns, were imported at 1.5 E, and the zone that the track crossed
was Clear.

**Cause.** `TrackCsv` looked at no such column.

**Fix.** `HemisphereColumn` applies a column with a usual heading, refuses a row whose sign and letter disagree, and asks about any other
column that holds only such letters.

**Test.** `HemisphereTest`.

**Cost.** One more pass over the table for each column.

**Options and wrong guesses.** Going by the content alone would take a compass heading for a hemisphere.
