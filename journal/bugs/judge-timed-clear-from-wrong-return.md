# The judge timed a Clear from the wrong agent's return

**Found by** an independent tester (a model), who traced the Clear of seed 4651 that seemed 17.5 s late. It came 0.1 s after its last blocker.

**Cause.** A jam that begins just after a window may or may not catch its marker. `Stopwatch` tried two readings: all such markers were caught, or none was.
Where only some were, it fell back on the second.

**Fix.** A caught marker counts if the oracle may await its agent, the last Unknown named it, and it was back before the Clear.

**Test.** `JudgeTest.timesAClearFromTheReturnOfACaughtMarkerOnlyIfItsAgentWasNamed`. That seed was not run again.

**Options.** The latest possible return before the Clear, named or not, would let any passing jam hide a slow Clear.
