# Lost lines lay outside the doubt for their numbers

**Found by** [the agent's property test](../whole-agent-test.md).

**How it showed.** An action of a numbered feed was neither logged nor in doubt. In one case the feed had joined late, and in the other its next line was a late action.

**Cause.** A new feed's doubt began where the others had got to, and all such doubt ended at the next line's own time.

**Fix.** A new feed that skips numbers is in doubt from the log's start. A gap stays open past late actions.

**Test.** `WholeAgentPropertyTest`.

**Cost.** A feed that first speaks hours into a mission with a number above 1 marks the Clears that it could have broken.
