# `import` read rows that did not fit their header

**Found by** an independent tester (a model).

**How it showed.** Unquoted decimal commas made `47,0001,8,0002` into 47 N, 1 E. Of two columns named `lat` the first, the home position,
was taken. Both gave Clears.

**Cause.** Only the roster's reader checked a row's width and repeated headings.

**Fix.** `CsvTable.requireWidth` serves both readers, and a heading that is used may stand only once.

**Test.** `MisreadInputTest.aTrackWhoseRowsHaveAnotherReadingIsRefused`.

**Cost.** None.
