# An early return that lay beyond a gap ended no stay

**Found by** an independent tester (a model).

**How it showed.** A parked agent left its cell during a jam. Its later fixes arrived before the first event after its `off`. The
cluster convicted it of breaking the `off`, and then still counted it in the cell when another agent entered alone.

**Cause.** Only the very next event ended the stay that an `off` had promised.

**Fix.** Once the agent has strayed, the fold reports that the stay ends with the last marker (`AgentFold.reportReturnBeyondGap`). The
windows after that are Unknown until the gap closes. A gap alone cuts nothing, since the `off` then still seals those windows.

**Test.** `WithdrawnFactTest.aReturnBeyondAGapLeavesTheStayInDoubtUntilTheGapCloses`.

**Cost.** A Violation in the windows before the cut may name the missing event, and can then be proved only once that has arrived.

**Later.** [A promise now proves no stay at all](parked-robot-left-just-in-time.md), so that report and its cost are gone.
