# A later rule never saw a stray

An independent tester (a model) found it, with `borders/stray_unseen_by_later_rule`. `suspects/route_for_added_rule_is_refused` has the same cause.

**Cause.** A region got a rule only with a place of it, and made notices of excursions only for the rules that it had.

**Fix.** A slice takes the terms of every rule in any statement, and a home tells all regions of a new one. The statement says when the rule began, so a region that hears late reads its strays' logs from then.

**Test.** `RegionsAsOneTest`.

**Cost and options.** A version more in each region for each later rule. Notices that belong to no rule were weighed: they need no lookback, but carry no doubts, and make a stray lease each site that it passes.
