# A rollback to before `add-region` hides the new region (open)

- **Found by** an independent tester (a model), on real processes.
- **Showed.** The old nodes went back to snapshots from before the split. `cluster resume` was refused, but `verdicts` and `status` exited 0 without the new region, which ran on and had Violations.
- **Cause.** Not traced. Those nodes' snapshots know of no other region.
- **Fix.** None was tried.
- **Test.** `takeover/rollback_over_a_split_hides_a_region` is expected to fail.
