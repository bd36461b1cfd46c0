# A roll-up left out a region that was away

An independent tester (a model) found it, with `suspects/rollup_omits_cut_off_regions_place`.

**Cause.** The last known slice lacked the rule, so the region had no part. `verdicts --rule` dropped it in the same way.

**Fix.** The slice that stands in for an absent region gets every rule that the node knows (`KnownRegions.whileAway`).

**Test.** `RegionalOrdersTest`.

**Cost and options.** None. A fix in the roll-up alone would have left the other routes.
