# The way back to 0.5.0 stranded an upgraded robot's events

- **Found by** an independent tester (a model).
- **Showed.** After a backup was restored with 0.5.0, its nodes refused the newer agent, and its agent refused the spool. A Violation since the backup was gone.
- **Cause.** 0.6.0 changed both the protocol and the spool, and its way back did not say so.
- **The way back to 0.6.0 works.** In the same script with that release, the running agent brought the Violation back.
- **Open for 0.5.0,** with the script `sources/way_back_strands_upgraded_robot`. Its programs cannot be changed. A newer agent could offer their protocol, but its signed log may hold `recovered` events, which they do not know. That was not tried. The changelog now tells those who may go back to upgrade their agents last.
