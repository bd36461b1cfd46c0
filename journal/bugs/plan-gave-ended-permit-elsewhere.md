# A plan gave an ended permit at a further place

**Found by** an independent tester (a model), on real processes.

**How it showed.** A plan gave a permit at a second zone, or at a new one. `permit end` exited 0. From the plan's time the permit was in force there, and a breach read Clear.

**Cause.** An end was seen only place by place, and the plan's base has none of the permit's other places.

**Fix.** An order that ends a permit at its last place takes it out of the waiting plans, and says so (`EndedPermits`). To remove a place is not to end its permit.

**Test.** `PlanAndOrderTest.aPermitThatIsEndedAtItsLastPlaceIsGivenAtNoOtherByAPlan`. The tester's script now gets a Violation at all four zones.

**Found in the fix** by another independent tester (a model): a false Violation. The permit stayed in the plan's base, so the plan seemed to end it, also once it had been given again under that name. It now leaves the base too
(`aPlanLeavesAPermitThatWasEndedAndGivenAgain`, which failed before).

The same tester found that an end which is dated ahead, and so is a plan itself, was missed. It now does the same as it is taken in, to the plans that were made before it (`soIsOneWhoseEndIsPlannedUnlessThatWasKnown`, which failed before).

## In another region, or before a dated end

**How it showed.** A region that had the permit only in a plan was not sent the order, and a breach there read Clear (the same tester's script). By a reading of the code, an end that was dated after the plan named only the places that had the permit when it was given. And an end for now was "left to" a plan that ended the permit later.

**Cause.** The command turned the name into places, from a mission that holds no plans.

**Fix.** While any plan waits, `permit end` sends the name, as `ends_permit`. Every region works out its own places as of the order's time, and takes the permit out of its later plans (`PermitEnd`). The field waits for `cluster finalize`, and until then the command prints a note. With no plan waiting the order is as before, so it needs no region but those of its places.

**Other options.** A second, planned order from the command would need the plans' contents, which no route gives. A refusal that names the plan would leave the permit in force.

**Cost.** While a plan waits and regions are cut apart, the command ends what it can and exits 4. A region that has the permit only in a later plan drops it at once, so to cancel a dated end does not bring it back there. A confined admin whose permit shares its name with another region's at the same nodes gets the earlier order, and the note. To delete a permit's rows from files is still an edit of those places, region by region.

**Tests.** `PlanAndOrderTest.anEndByNameLeavesThePermitNowhereWheneverItIsDated` and the two after it, and `RegionalOrdersTest.theEndOfAPermitReachesARegionThatHasItOnlyInAPlan`. The tester's script now gets a Violation at both zones, and these replace it.

**Found in this fix** by an independent tester (a model): a confined admin was told to finalize a finalized cluster, since nodes that also serve others do not tell her their format. The command now tries the order, and gives the earlier one with the nodes' own reason if that is refused. This has no test.
