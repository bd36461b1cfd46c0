# A retired agent turned a Clear roll-up into a Violation with no mark

**Found by** an independent tester (a model).

**How it showed.** The mission's roll-up was Clear. A retired agent sent one more fix, and it became a Violation without `contradicted`.

**Cause.** A breach marked only windows through which its agent had been sealed, but no roll-up waits for an agent that has left.

**Fix.** A breach after the end of service marks its window if that had ended (`Decider`).

**Test.** `ExplanationTest.andThoseThatHadEndedSinceItWasRetired`.

**Cost.** None.
