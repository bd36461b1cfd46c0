# A refilled node paged again for a loss that had been acknowledged

**Found by** an independent tester (a model).

**How it showed.** An agent had changed its squad since. The node that read the feed anew gave the incident another id.

**Cause.** The roster was read as it was at the time of reading.

**Fix.** That of [the stranded alert](region-change-strands-alert.md): squads come from the row of the record's own time. The tester's
script was rerun, and all nodes had the one closed incident.

**Test.** `PagingTest.aNodeThatReadsTheFeedAfterAChangeOfRegionHasTheSameIncident` covers the shared lookup. No test changes the squad.

**Cost.** None.
