# One source's doubt cut off the start of another's

**Found by** [the agent's property test](../whole-agent-test.md).

**How it showed.** After two quick restarts, an action from the gap had no doubt, and its place was Clear.

**Cause.** Blinds were logged in the order of the seats. A later one moved the log's end, before which the next could not begin. A new client whose first line
named no concerns also hid what nobody had reported before it came.

**Fix.** `Sources` logs the blinds of one line by time, and settles the unreported kinds before it seats a new client.

**Test.** `WholeAgentPropertyTest`.

**Cost.** None.
