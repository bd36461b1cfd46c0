# A guest's `limits` Violation is listed twice (open)

- **Found by** an independent tester (a model), on real processes.
- **Showed.** A stood-down robot acted at a neighbour's zone in a cut, and its region was restored. `verdicts` then had two records for one window, and `status` counted both. With no cut and no restore there is one.
- **Cause.** Not traced. Each region has a record, and only the neighbour's names the Clear that it contradicts.
- **Fix.** None was tried.
- **Test.** `takeover/limits_violation_listed_twice` is expected to fail.
