# A client's old first line erased the doubt for its absence

**Found by** an independent tester (a model).

**How it showed.** A client was dead for 8 s, and came back with its last fix at that fix's own time. An emission in between was Clear.

**Cause.** A client vouched from its first line's own time.

**Fix.** It vouches only since it connected.

**Test.** `SourcesTest.aClientThatComesBackWithAnOldLineDoesNotVouchForItsAbsence`, seen to fail.

**Cost.** None.
