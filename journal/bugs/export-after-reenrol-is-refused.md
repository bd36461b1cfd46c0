# An export had two geofences of one name

**Found by** an independent tester (a model).

**How it showed.** An agent was lost, its geofence redrawn, and the agent enrolled again. `mission apply` then refused the export.

**Cause.** The new log copied the lost row, with the old geofence. It was also judged by that one.

**Fix.** The new log takes the geofence of that name that agents in service have (`MissionDraft.asNowDrawn`).

**Test.** `ExportTest.anUneditedExportChangesNothingAfterAnyOrders`.

**Cost.** None. A mission that 0.4.0 brought into this state stays so until the next `mission apply` that lists the agent.
