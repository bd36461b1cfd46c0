# A sign of life repeated a fix that its source never gave

**Found by** [the agent's property test](../whole-agent-test.md).

**How it showed.** A robot was logged as standing where its camera had last been, or where it had been before positions that were lost.

**Cause.** A lone source could vouch for the place without ever having given one, and so could a source of positions after a gap in its numbers.

**Fix.** An `alive` repeats a fix only once its source has given one, and not after a gap or a refused fix until it gives a newer one.

**Test.** `WholeAgentPropertyTest`.

**Cost.** An idle robot that has lost a line has no fix until it sends a position.
