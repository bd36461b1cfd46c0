# A torn row that lacked cells was believed

**Found by** an independent tester (a model).

**How it showed.** `torn_row_gives_false_violation`: a longitude cut to `-1.50` gave a false Violation 580 m away, with no note.

**Cause.** Since some writers leave out a row's last cells, missing cells had ceased to count in any table. At 30 s between fixes the cut made no jump.

**Fix.** They are excused only where the table shows that habit: some row has as many cells, and its last is of full length.

**Test.** `OneChangeOfTracksTest.rowsThatLackCellsWhichAllWholeOnesHaveAreTornWithNoJump`.

**Cost.** One more pass over the table. A second tear exactly at the end of the same column passes for the habit, and then only a jump shows the first.

**Options.** Counting the rows of that width would let any two tears in one column excuse each other.
