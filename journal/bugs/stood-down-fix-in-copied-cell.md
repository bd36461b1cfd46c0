# A stood-down agent counted in a cell that a neighbour added

**Found by** the simulation with orders in regions.

**How it showed.** A false Violation of a cell, by the fix of an agent that was stood down.

**Cause.** `AgentTracks` took a track's index for its rule's, and `CopiedPlaces` gave it only the cells' tracks. The owner cuts stays too, but its copy of the agent held a resume that was never carried out.

**Fix.** `CopiedPlaces` has a track for every rule.

**Test.** `sweep --region-orders 1 --from 7000000000` found it once in 100 seeds.
