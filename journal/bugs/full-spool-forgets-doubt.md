# A full spool left refused lines with no doubt

**Found by** [the agent's property test](../whole-agent-test.md).

**How it showed.** A late action that was refused had doubt only from its arrival. Doubt that found no room was lost in a power cut. A client whose `concerns` were refused vouched for every action.

**Cause.** The time of the refusal stood for the line's own, and owed doubt was held only in memory, while the feeds' progress was stored.

**Fix.** Doubt reaches back to a refused line's own time. The spool stores the earliest such time. An `alive` that names other concerns is always taken.

**Test.** `WholeAgentPropertyTest`.

**Cost.** A restart with doubt owed doubts everything since that time.
