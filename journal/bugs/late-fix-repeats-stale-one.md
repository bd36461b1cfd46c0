# After a late fix, `alive` repeated the one before

**Found by** an independent tester (a model).

**How it showed.** A drone hovered in a forbidden cell. Its last fix came 200 ms late, and the cell was Clear.

**Cause.** The fix was refused, and the log kept the older place for the time since.

**Fix.** It is a late record. If it is the newest fix and differs from the logged one, the position is in doubt from its time until the next fix.

**Test.** `LateLinesTest.aLateFixThatIsTheNewestPutsThePositionInDoubtFromItsOwnTime`.

**Cost.** None.
