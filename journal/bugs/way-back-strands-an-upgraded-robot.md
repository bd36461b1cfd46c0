# The way back to 0.5.0 stranded an upgraded robot's events

- **Found by** an independent tester (a model).
- **Showed.** After a backup was restored with 0.5.0, its nodes refused the newer agent, and its agent refused the spool. A Violation since the backup was gone.
- **Cause.** 0.6.0 changed both the protocol and the spool, and its way back did not say so.
- **The way back to 0.6.0 works.** In the same script with that release, the running agent brought the Violation back.
- **The way back to 0.5.0 is withdrawn** in 0.8.0. Its programs cannot be changed. A newer agent could offer their protocol, but its signed log may hold `recovered` events, which they do not know. A cluster now goes back by one release at most, and a backup of 0.5.0 is restored with the present release, whose nodes take the upgraded robot's events.
- **Protocol 4 went with it.** Agents of 0.4.0 kept no acknowledged events for a restore, and could get a false Violation after a retirement that they had not heard of. Neither could be mended from the cluster's side. Nodes now refuse agents of 0.4.0 and 0.5.0 with a message that says to upgrade them, which costs Unknown until then and loses nothing that the spool has room for (`SessionTest`, `ReleasedSpoolTest`). That removed a second encoding of mission updates.
