# A plan undid an order's edit of the same permit

**Found by** an independent tester (a model), on real processes and with no fault: `plan_undoes_permit_orders`.

**How it showed.** From the plan's time, a withdrawn shift or permit was back (false Clears), or an added shift or holder was gone (false Violations). There were six cases.

**Cause.** `PermitMerge` took the plan's whole list of a holder's times unless each version had one row. It also read "all the first holders were taken off" as the permit's end, and missed that end for a holder with times of its own.

**Fix.** Rows that overlap in any version are one shift, and shifts merge apart. Holders who replace the first ones give the permit's times. An ended permit stays ended.

**Test.** Eight more rows of `PermitMergeTest`, which all failed before.

**Not built.** To merge instant by instant throughout. A plan that shortens a permit and an order that lengthens it would leave a hole and then a tail.
