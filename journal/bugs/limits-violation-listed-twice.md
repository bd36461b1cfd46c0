# A guest's `limits` Violation was listed and counted twice

- **Found by** an independent tester (a model), on real processes.
- **Showed.** A stood-down robot acted at a neighbour's zone in a cut, and its region was restored. `verdicts` then had two records for one window, and `status` counted both. With no cut and no restore there is one.
- **Cause.** The agent's home records the breach. So does the region whose Clear it contradicts. One region joins such records (`Runs.ofLimits`), but nothing joined those of two.
- **Fix.** In `/v1/verdicts`, the neighbour's record stands for its windows, with the events of both (`TwinBreaches`). So `limits` Violations come last in a regional answer. Beyond 16,384 of them the rest pass unjoined. Signed reports keep both records.
- **Test.** `TwinBreachesTest`. On real processes the tester's steps now gave one record, with `contradicts`, while `status` counted 2.
- **The count.** Each region also lists the breaches that it has counted, and the reader's node takes away a guest's windows that the home has too (`RepeatedBreaches`, `MergedStatusTest`). A region lists 4,096 at most; further ones may count twice.
  To leave guests out of the neighbour's total would hide a Violation that the home has lost, or cannot tell while it is away. It would also hide it from a node of the release before.
