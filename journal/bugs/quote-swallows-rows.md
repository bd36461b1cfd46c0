# Two ditto marks swallowed the rows between them

**Found by** an independent tester (a model).

**How it showed.** A second drone's rows vanished from an import, and its zone was Clear. A roster would have lost agents alike.

**Cause.** By CSV's rules, all between two quotation marks is one cell.

**Fix.** `CsvTable` refuses a cell of several lines that holds a whole row's separators for each of them. A note of several lines is still
read.

**Test.** `MisreadInputTest.aTrackWhoseRowsHaveAnotherReadingIsRefused` and `aNoteOfSeveralLinesAndEmptySurplusCellsAreRead`.

**Cost.** A note with as many separators in each line as a row has is refused.
