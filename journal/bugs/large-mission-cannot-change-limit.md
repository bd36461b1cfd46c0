# A large mission could not change a rule's limit or name

**Found by** an independent tester (a model), with 22 MiB of cells. `mission apply` said only `Content Too Large`.

**Cause.** [An order left out](large-mission-cannot-change.md) only the places whose rule and limit stayed. The control group's entry also repeated the shape of
each place that ended or began, and may have 4 MiB.

**Fix.** A run of kept places may have a new limit, and come from any rule of the same type. An entry names a shape that its reader has (`KnownShapes`).
A request that is still too large is told what to do.

**Test.** `KeptPlacesTest.shapesAreNotSentAgainForANewLimitOrName`, seen to fail.

**Cost.** One more form of a place in the logs; earlier ones are read as before.
