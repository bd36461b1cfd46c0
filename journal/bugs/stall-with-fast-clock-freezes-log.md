# A stall with a fast clock froze the log

**Found by** [the agent's property test](../whole-agent-test.md).

**How it showed.** An agent stood still before it had the cluster's time. It then logged and sealed nothing for as long as its clock had been ahead.

**Cause.** After a stall the log waits half a second for other connections. That wait's end was taken by the wrong clock.

**Fix.** A wait that ends further ahead than it can last does not hold.

**Test.** `WholeAgentPropertyTest`.

**Cost.** None.
