# After an upgrade, a fast clock had the last line counted twice

**Found by** an independent tester (a model).

**How it showed.** The robot's clock was 5 s fast. Its last emission was sent again, as the manual says, and made a false Violation.

**Cause.** A spool of 0.4.0 keeps only a feed's last number and its time by the cluster. Before the first pong the line's time was compared
with that unconverted.

**Fix.** An action that may be such a repeat is doubt until the agent has the cluster's time.

**Test.** `ResentLinesTest.withAFastClockAndNoLinesKeptAnActionIsNotCountedAgain`.

**Cost.** Doubt, once, for a robot with a fast clock that resends an action before its first pong.
