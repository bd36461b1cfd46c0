# A camera filmed while the agent stood still

**Found by** [the agent's property test](../whole-agent-test.md).

**How it showed.** A recording began and ended within a stall of the agent, with no packet to tell of it, and the site was Clear.

**Cause.** The last "idle" held for as long as heartbeats came.

**Fix.** A camera that has been answering is not known from its last answer, once that is 2.5 s old.

**Test.** `WholeAgentPropertyTest`.

**Cost.** Doubt for a stall of the agent or the link that is longer than that.
