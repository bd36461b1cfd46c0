# The doubt for a refused late line did not outlast a kill

**Found by** [the agent's property test](../whole-agent-test.md), seed 510316.

**How it showed.** A full spool refused a late collect, and the agent was killed 1.5 s later. The collect's time was in no doubt.

**Cause.** The spool notes the earliest time that it has refused. Only an event or a waiting line started a sync, and a full spool takes neither.

**Fix.** A refusal is synced within 250 ms too.

**Test.** `FullDiskTest.aLateLineThatFoundNoRoomIsDoubtAfterAKill`.

**Cost.** One sync for each refusal that is earlier than all before it.
