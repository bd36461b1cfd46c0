# One fault just after an outage holds up an acknowledgement

**Open. Found by** the sweeps' check `ACKNOWLEDGEMENT_IS_PROMPT`, in two of 350 seeds.

**How it showed.** All nodes serve again after a storm, and one is then paused (21000001044) or hears no peer (21000001101). An event waits 5.5 or 6.0 s.

**Cause.** Not traced. These changes were each tried on both seeds:

| change | result |
|---|---|
| `Redialer.SPARE_REST_MS` from 8 to 2 s | Both pass, perhaps only because their schedules shift. It was not kept: that rest spares a returning node its whole fleet |
| `MOST_REST_MS` to 1.2 s, or `REFUSED_REST_MS` to 2 s | The same waits |
| No call counts as spare while the active link is stalled | The same waits |

**Test.** `SimulationTest.oneFaultJustAfterAnOutageHoldsUpNoAcknowledgement`.
