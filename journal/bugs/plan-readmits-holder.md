# A plan that extended a permit gave it back to an agent that had been taken off

**Found by** an independent tester (a model): `plans/planned_extension_readmits_agent`.

**How it showed.** The robot's trespass read Clear from the plan's time.

**Cause.** A permit was merged whole, by its name.

**Fix.** `PermitMerge` merges holders, start and end apart.

**Test.** `PlanAndOrderTest` now also adds and removes holders. It failed at its first seed.

**Wrong guesses.** Cutting all three versions to the plan's time first makes a permit that runs out just then look new. And a holder who was added meanwhile came back after an earlier plan had ended the permit (seed 6), until such a holder was given the permit's own past.

**Found in the fix** by another independent tester (a model). Giving every added holder that past was wrong too: one with a short row of its own got the others' extension (`plan_extends_other_holders_permit`).
And a former holder could not be put back by a plan, as its forgotten row passed for an end (`plan_cannot_readmit_former_holder`). `PermitMergeTest` has a table of such cases.

**Found in that fix** by a third. An added holder followed the union of all first holders' times, so it got an extension or a shift that was given to just one, or was cut to a shorter one's end. It now follows only holders that have its times and stay,
and only if they are all edited alike. Five new rows of the table failed before.
