# An agent's change of region stranded its alert

**Found by** an independent tester (a model).

**How it showed.** A rebuilt node had other regions for the incident, so its end had other labels.

**Cause.** The roster was read as it was at the time of reading.

**Fix.** Regions and squads come from the row of the record's own time. Deliveries also keep the label that was fired, and every later
message uses it.

**Test.** `PagingTest.aNodeThatReadsTheFeedAfterAChangeOfRegionHasTheSameIncident` and `anAlertEndsUnderTheLabelsThatItFiredWith`.

**Cost.** None.
