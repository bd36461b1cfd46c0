# A line that was never stored was answered as a repeat

**Found by** [the agent's property test](../whole-agent-test.md), seed 764756.

**How it showed.** A feed's only event was garbled, and was sent again after a restart. It was answered as recorded, and was only in doubt, so it could prove no Violation.

**Cause.** A spool of 0.4.0 has a feed's last number and none of its lines, so all up to that number count as stored. Each start applied that to any feed with a number and no lines.

**Fix.** It applies only at an upgrade, and to a feed whose lines make room for those of 128 others.

**Test.** `ResentLinesTest.aLineThatWasSkippedIsStoredWhenItComesAfterARestart`.

**Cost.** None.
