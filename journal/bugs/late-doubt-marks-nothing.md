# Doubt behind a marker, or within an `off`, left Clears unmarked

**Found by** a developer (a model), by reading the code.

**How it showed.** A `blind` for a time that was already Clear changed nothing there.

**Cause.** The agent moved it up to the end of its log, and shards held doubt only against open windows.

**Fix.** The part behind the log is a late record. That doubt, and any within an `off`, marks settled Clears with evidence `lost`.

**Test.** `LateLinesTest.aBlindBehindTheLogKeepsItsOwnSpan`, and `LateRecordTest.aBlindWithinAnOffMarksTheClearsThatTheOffGave`.

**Cost.** Such a doubt recalls the archived results of the places that it reaches.

The doubt for a line that cannot be read had the same fault: it began when the line came. It now covers the line's `t` too
(`LineFeedTest`, `LateLinesTest.aLineThatIsLostAtItsOwnEarlierTimeMarksThatTime`).
