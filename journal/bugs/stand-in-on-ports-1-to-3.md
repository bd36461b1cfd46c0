# A stand-in on an added node got the ports 1 to 3

**Found by** a model, in a run on real processes.

**Cause.** Its ports follow the last that the atlas has on its machine. A region's own entry there is not kept up to date, so the machine seemed to have none.

**Fix.** `Partners.atlasOf` gives the atlas with the region's present nodes, and `StandInPorts` offers nothing on an unknown machine.

**Test.** `StandInHostsTest.aStandInOnAnAddedNodeGetsThePortsAfterThatNodes`.

**Options.** Rewriting the entry with each placement would change what every revision stores.
