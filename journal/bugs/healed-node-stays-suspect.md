# A node that was back from a cut stayed suspect to its agents (K41)

**Found by** a reading of the code, in search of the black-box checker's waits of 2.6 s when the leader was cut off just after another cut had healed.

**How it showed.** In simulation, an idle link had been told that its node was cut off. The cut healed while the node was still behind, and the link was not told.

**Cause.** Idle links heard of a change only when all was well again. An agent pings a suspect link every 2 s, so for that long it saw no healthier link than the one to the
newly cut-off leader. With two links it calls no third. That fits the 2.6 s, and also that longer cuts gave no longer waits. The logs of those runs were not at hand, so it is not proved to be their cause.

**Fix.** The end of a cut is told at once to each link that had heard of it.

**Test.** `HeldAcknowledgementTest.aReplicaThatIsBackFromACutSaysSoWhileItIsStillBehind`, seen to fail.

**Cost.** One small frame for each such link.

Whole nodes in simulation showed no such wait in 84 pairs of cuts, since work takes no time there and a healed node is never behind. Their longest gap
between acknowledgements was 2.0 s with or without a recent cut.
