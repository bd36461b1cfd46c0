# An unedited export retired an agent early

**Found by** an independent tester (a model).

**How it showed.** After `agent retire a --from` an hour ahead, `mission export` and `mission apply` retired it at once. It then flew into a
cell unheard, and the cell was Clear.

**Cause.** The export leaves out every agent with an end, and `RosterChanges` retired any unlisted agent whose end had not yet come.

**Fix.** An unlisted agent that has a planned end keeps it. Only `agent retire` moves an end.

**Test.** `ExportTest.anUneditedExportChangesNothingAfterAnyOrders`, over random orders.

**Cost.** None.

**Options and wrong guesses.** Listing such agents in the export would need the time, and would leave the trap in older exports and in
users' own files.
