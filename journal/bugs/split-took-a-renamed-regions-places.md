# `add-region` took a renamed region's places from it

**Found by** an independent tester (a model), on real processes. South was renamed vale, and then got its own nodes. Sites with `region: south` went to the region with the nearest robot, so vale's route and status missed their breaches.

**Cause.** The split looked for a place's region among the roster's present names. Rights and pages ask `Heirs`, which the split could not see from its module.

**Fix.** `Heirs` is in the core, and the split asks it. Of several heirs the nearest gets the place.

**Cost.** It waits for `cluster finalize`. Both sides compute the split, so they go by the format in the halted configuration, and not by each node's own.

**Test.** `RenamedRegionTest.itKeepsItsPlacesWhenItGetsNodesOfItsOwn`.
