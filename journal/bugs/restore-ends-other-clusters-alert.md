# A restored cluster ends the alerts of another with the same mission name (open)

**Found by** an independent tester (a model).

**Cause.** `ForgottenAlerts` goes by the `mission` label, and no label names the cluster. The other cluster fires its alert again within a minute.

**Left to try.** Name the cluster in an annotation, which does not change an alert's identity.

**Test.** `tests/known/readers/restore_ends_other_clusters_alert.py`, expected to fail.
