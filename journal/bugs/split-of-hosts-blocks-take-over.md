# `add-region` on nodes that run stand-ins blocks that region's take-over (open)

- **Found by** an independent tester (a model), on real processes. 0.6.0 does not have it.
- **Showed.** The hosts of south's stand-ins gave their name to new nodes, and burnt. `take-over south` was refused beside a whole mirror, with "its stand-ins are starting".
- **Cause,** by a reading of the code. The atlas names a region's host, and `RegionSplit.atlasOf` leaves that entry when the name passes to the new nodes. `TakeOverPlanner.plan` then takes the order for a repeat.
- **Test.** `takeover/split_of_hosts_blocks_take_over` is expected to fail.
