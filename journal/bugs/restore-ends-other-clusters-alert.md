# A restored cluster ended the alerts of another with the same mission name

**Found by** an independent tester (a model).

**How it showed.** The pager was told that a breach was resolved, and was paged again within a minute.

**Cause.** `ForgottenAlerts` went by the `mission` label, and nothing named the cluster.

**Fix.** The annotation `cluster` names it by its CA, which outlives a restore. An alert of 0.4.0 has none, and counts as its own only if it links to one of its nodes.
A label would have changed the identity of the alerts that fire during an upgrade.

**Test.** `AlertSenderTest.alertsThatARestoreHasForgottenAreEndedAndNoOthers`, seen to fail. The tester's script passes.

**Cost.** One annotation.
