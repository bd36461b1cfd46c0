# A loitering drone was shown three seconds late

**Found by** a trial on real processes with windows of 10 s, before any release. The simulation's windows are too short to show it.

**Cause.** A squad holds back the rest of a stay until a hint or a marker, and a shard looks for hints only where it has just heard something. With `for`,
`sum: seconds`, hours or a permit, time alone brings the breach.

**Fix.** Stays are not held back where a rule measures them, nor within 3 s of an edge of hours or of a permit.

**Test.** `TimedStayTest`.
