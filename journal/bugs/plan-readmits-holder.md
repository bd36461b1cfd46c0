# A plan that extended a permit gave it back to an agent that had been taken off

**Found by** an independent tester (a model): `plans/planned_extension_readmits_agent`.

**How it showed.** The robot's trespass read Clear from the plan's time.

**Cause.** A permit was merged whole, by its name.

**Fix.** `PermitMerge` merges holders, start and end apart.

**Test.** `PlanAndOrderTest` now also adds and removes holders. It failed at its first seed.

**Wrong guesses.** Cutting all three versions to the plan's time first makes a permit that runs out just then look new. And a holder who was added meanwhile came back after an earlier plan had ended the permit (seed 6), until such a holder was given the permit's own past.
