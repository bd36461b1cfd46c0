# A greeting or a blind that was refused for its time lost its limits

**Found by** an independent tester (a model).

**How it showed.** `refused_for_its_time_loses_limits`: with a `t` that was missing, ahead or fractional, a source vouched for actions that it does not report, and for a blind's span.

**Cause.** `LineInput.limitsIn` read the bad `t` again, and `Timekeeper` dropped a sign of life that was ahead together with its concerns.

**Fix.** Such a greeting passes on its concerns and vouches for no time. A blind's fraction is rounded down, and with no readable `t` it runs from its arrival.

**Test.** `SocketLinesTest.soDoesOneThatIsRefusedForItsTime` and `aBlindThatIsRefusedForItsTimeIsDoubtUntilItsEnd`.

**Cost.** Doubt only for a client whose lines are refused.

**Options.** Dating the greeting at its arrival would vouch past kept lines that are still to come.
