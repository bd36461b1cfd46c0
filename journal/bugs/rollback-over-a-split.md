# A rollback to before `add-region` hid the new region

- **Found by** an independent tester (a model), on real processes.
- **Showed.** The old nodes went back to snapshots from before the split. `cluster resume` was refused, but `verdicts` and `status` exited 0 without the new region, which ran on and had Violations.
- **Cause.** A reader of all regions believed the first node that answered, and those know of no other region.
- **Fix.** It passes over a node that lacks a split of its own region which the folder knows. The new region answers, and gives the old one as unavailable.
- **Test.** `RegionalReadingTest`, written with the fix. The tester's script then passed.
- **Not covered.** A program that asks the old nodes over HTTP.
