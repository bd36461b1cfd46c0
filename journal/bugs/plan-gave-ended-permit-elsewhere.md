# A plan gave an ended permit at a further place

**Found by** an independent tester (a model), on real processes.

**How it showed.** A plan gave a permit at a second zone, or at a new one. `permit end` exited 0. From the plan's time the permit was in force there, and a breach read Clear.

**Cause.** An end was seen only place by place, and the plan's base has none of the permit's other places.

**Fix.** An order that ends a permit at its last place takes it out of the waiting plans, and says so (`EndedPermits`). To remove a place is not to end its permit.

**Test.** `PlanAndOrderTest.aPermitThatIsEndedAtItsLastPlaceIsGivenAtNoOtherByAPlan`. The tester's script now gets a Violation at all four zones.

**What stays.** Each region does this for its own plans. One that has the permit only in a plan is not sent the order. And an end that is dated after the plan names only the places that have the permit when it is given. The tester's `plans/plan_abroad_outlives_end` shows the first, and the second is by a reading of the code. No fix was tried: the order would have to name the permit, and go to every region.

**Found in the fix** by another independent tester (a model): a false Violation. The permit stayed in the plan's base, so the plan seemed to end it, also once it had been given again under that name. It now leaves the base too
(`aPlanLeavesAPermitThatWasEndedAndGivenAgain`, which failed before).

The same tester found that an end which is dated ahead, and so is a plan itself, was missed. It now does the same as it is taken in, to the plans that were made before it (`soIsOneWhoseEndIsPlannedUnlessThatWasKnown`, which failed before).
