# A late blind that is then recovered keeps its mark

**Open.** `NeedlessMarkTest.aLateBlindThatIsRecoveredEndsAlikeInEitherOrderOfArrival` shows it.

**The mark cannot be withheld.** When the late blind arrives, the history in which it is recovered looks just like the one in which it hid a breach.

**Tried and undone.** A place remembered its marks, and gave a plain Clear again once the blind was lifted. The test passed, and so did `EnginePropertyTest`'s properties of late records and of lifts. It is unsafe all the same, by a reading of the code:

- A window is questioned once, so a stolen key or a late close call that comes after the blind leaves no trace. Lifting the blind would take that mark away too, which is a false Clear.
- `FinalityCheck` holds that no mark goes back, and readers may rely on that.

A fix needs every cause of a mark to be stored, and a new kind of record.
