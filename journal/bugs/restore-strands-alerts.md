# A restore left alerts firing for ten years, and reused ids

**Found by** an independent tester (a model).

**How it showed.** A `blocked` alert fired after a backup. After the restore no incident was open, but Alertmanager had the alert until
2037. A node's next outage had the id of one that was resolved, so a receiver that drops repeats dropped it.

**Cause.** The record of deliveries goes back with the backup. It was all that knew what fires, and it numbered the outages.

**Fix.** Once the cluster judges again, the sender asks Alertmanager what fires, and ends what the cluster has forgotten
(`ForgottenAlerts`). An outage's id has the time of the restore that it follows.

**What cannot be fixed.** A webhook cannot be asked, and every disk that knew of the alert is gone. The end of the `restore` alert says
that those alerts are forgotten. A shorter life for alerts would make a silent monitor read as recovery.

**Test.** `AlertSenderTest.alertsThatARestoreHasForgottenAreEndedAndNoOthers` and
`anOutageAfterARestoreHasANewIdAndEndsWithThatOfTheBackup`.

**Cost.** One `GET` to Alertmanager after a restore, and at each later change of sender. A breach whose agents are still jammed then is
ended, and pages again when their events return.
