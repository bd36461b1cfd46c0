# A confined person's `audit`, `alerts list` and `mission plans` needed `--region`

**Found by** an independent tester (a model).

**Cause.** They ask every region, and one refusal ended the command.

**Fix.** Regions that answer 403 are left out and named, unless all do. A token that any region does not accept still fails.

**Test.** `NamedTokenTest.aPersonOfOneRegionNeedNotNameIt`, which failed first.
