# Plans left regions with different rules

**Found by** an independent tester (a model): `plans/pair_of_plans_misses_region`, `plans/removed_rule_lives_on_in_other_region`.

**How it showed.** A region that got its first place of a rule missed an hour's tightening, or the rule's removal. A planned first place brought back a removed rule.

**Cause.** Regions compared their rules only as they would be after all plans, and a rule that one lacked counted as agreeing.

**Fix.** `RuleTimeline` compares them at each plan's time, with removals. An order that would divide them is refused, and says to cancel the plan and make it again.

**Test.** `RegionsAsOneTest.norForTheTimeBetweenTwoPlans` and `noRegionKeepsARuleThatIsRemoved` failed first. A third test shows that a rule can still be planned to go and to come back.

**Options.** Copying a plan to a region that joins a rule needs plans with one number in all regions, and a cancellation that finds every copy. That is a new protocol.
