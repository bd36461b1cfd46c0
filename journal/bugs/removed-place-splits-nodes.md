# A place that was removed and added again gave nodes different incidents

**Found by** a reading of the code by a model.

**How it showed.** In a test, a node that tidied between the two changes had another incident than one that read the feed later.

**Cause.** Tidying ended the breach, at each node's own time.

**Fix.** A removal changes only how the breach is shown. It is ended for good by the first record after the place returns. Heartbeats also
no longer push other deliveries out of their bounded table.

**Test.** `PagingTest.aPlaceThatIsRemovedAndAddedAgainHasTheSameIncidentsWheneverANodeTidies`. The bound on heartbeats has none.

**Cost.** A `too_close` incident of a removed place is still ended by tidying, so its `resolved` time may differ between nodes.
