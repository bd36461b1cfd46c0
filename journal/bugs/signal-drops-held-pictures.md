# A signal dropped the pictures that a MAVLink feed held

**Found by** an independent tester (a model), on real processes.

**How it showed.** A camera reported a picture of a banned site, and the agent got SIGTERM 2 s later. The windows were Unknown, and nothing paged.

**Cause.** Events are held for 3.5 s, and only the end of a log released them.

**Fix.** A signal does too, and gives them a second to reach the cluster. Their span stays in doubt, since other reports may have been on their way.

**Test.** `UnannouncedStateTest.aStopRecordsWhatIsHeldAndDoubtsWhatIsStillToBeReported`. The property test now stops a vehicle's feed in this way.

**Cost.** Out of range, such a stop takes a second longer.
