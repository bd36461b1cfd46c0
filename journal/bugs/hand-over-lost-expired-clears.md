# Under retention, a hand-over lost shown Clears

**Found** by an independent tester (a model): `handover/hand_over_under_retention_loses_clears`.

**Cause.** Expired events were skipped, so the new epoch's log had a gap for good. Handed Clears only served to mark Violations.

**Fix.** The log's base goes too, and is taken where those events are lacking. A window that then lacks only expired evidence is shown as the Clear that was handed over.

**Tests.** `HandedClearsTest`, `SquadExpiryTest.anEarlierEpochsBaseIsTakenOnlyByThoseWhoLackItsEvents`. No test joins the two: in `ThreeRegions` nothing expired behind the cut, and we did not find out why.

**Cost.** It waits for `cluster finalize`. **Options.** The base alone made the Violation provable, and left 11 of 17 Clears `unavailable`. Expiring nothing that the mirror lacks would fill a cut-off region's disks.
