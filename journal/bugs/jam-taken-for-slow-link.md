# Jams were taken for a slow link

**Found by** [the agent's property test](../whole-agent-test.md).

**How it showed.** After sleeps between jams, stamps were up to 11 s off. They were under doubt, but still gave false Violations.

**Cause.** The clock settled for the quickest of four round trips. It counted trips that had sat out a jam, and tries from before the last leap.

**Fix.** A round trip of over 4 s settles nothing, and each leap begins the tries again.

**Test.** `WholeAgentPropertyTest`.

**Cost.** On a link whose every round trip takes over 4 s, lines wait in the spool. So they do on [a less slow one](slow-link-guesses-the-time.md), if the robot's clock disagrees.
