# A sleep moved the MAVLink events that were held

**Found by** [the agent's property test](../whole-agent-test.md).

**How it showed.** The computer slept while the vehicle filmed. The site was Clear, and the vehicle was convicted of speeding.

**Cause.** The feed held 3.5 s of events by the steady clock, which counts no sleep. They were dated as if after it, and the camera seemed never silent.

**Fix.** The feed's clock adds the sleep that the kernel tells of, so a sleep is a silence of the vehicle.

**Test.** `WholeAgentPropertyTest`.

**Cost.** None. Only Linux tells of a sleep.
