# Three finds at borders

**Found by** an independent tester (a model), who tried the fixes of `permit end` and of twin `limits` records. Each repeated, and 0.6.0 has it too. The fixes of [the first](deleted-permit-lived-on-in-plans.md) and [the second](confined-admin-and-a-guests-permit.md) have their own pages.

| script in `tests/known/plans/` | how it showed | cause |
|---|---|---|
| `deleted_permit_lives_on_abroad` | A permit is at north's zone, and a plan gives it at south's. Its only row is deleted with `mission apply`, which exits 0. After the plan, 150 of 100 reads Clear in the south | By reading, south's share of the order is empty, and each region finds ended permits alone. [`permit end` now sends the name](plan-gave-ended-permit-elsewhere.md); an edit of files does not |
| `confined_admin_cannot_end_guests_permit` | South's admin cannot end or add a permit at his own zone for a northern holder. He is told that another order has changed it, and `permit list` prints no holder | Not traced |
| `rollup_says_was_clear` | After a cut, a roll-up by agent prints a guest's Violation as a Clear that a late record contradicted. There was no late record | Fixed. A roll-up is flagged for what it contradicts, and each flag was worded as "was Clear". It now prints VIOLATION (`VerdictJsonTest`) |
