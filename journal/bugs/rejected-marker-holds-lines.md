# A rejected marker held up an agent's lines

**How it showed.** In `sweep --retention 1 --from 21000000158` an agent never finished. All its events were acknowledged, but later lines stayed on disk.

**Cause.** It had marked a window beyond an end that had moved. That marker is kept, and never acknowledged. An agent takes its memory to be full only while
something is unacknowledged, since waiting then frees room. Its open window held 36 KB of the 32 KiB, so it waited for good.
By the code, that needs under 64 KiB of memory, far below the default. Only lines from after the end waited.

**Fix.** A marker that was rejected as outside the mission is not waited for (`SpooledLog.expectsAcknowledgement`).

**Wrong guess.** The rejection seemed to be another agent's. Number 4 was `agent-3`, enrolled again.

**Test.** `SimulationTest.aMarkerBeyondAMovedEndHoldsUpNoLines`.
