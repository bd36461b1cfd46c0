# A vehicle's reboot went unseen

**Found by** [the agent's property test](../whole-agent-test.md).

**How it showed.** After two reboots in a row, every event was dated 4 s early, which gave false Violations.

**Cause.** Only a time since boot that went back counted as a reboot.

**Fix.** So does one that is no longer than the silence before it, counted from when the last position was sent.

A picture that is reported before the first position is dated by that position's clock too, where it had been dated at its arrival.

**Test.** `WholeAgentPropertyTest`.

**Cost.** A link that stalls for longer than the vehicle has run counts as a reboot, which is brief doubt.
