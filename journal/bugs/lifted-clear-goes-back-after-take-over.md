# A lifted Clear goes back to Unknown after a take-over

**Open.** `recovered` lifts a blind agent's doubt, and the region shows Clear. It is lost before the lift is mirrored. Until the new epoch has folded the lift again, it shows a settled Unknown (`blind`), where it should say `unavailable`. It gives no false Clear or Violation.

**Cause.** `FormerEpochs.lacksEvidence` takes a recorded doubt to have been the same for the old epoch.

**Tried.** Calling every Unknown unavailable while its place is settled short of the old epoch mends the first seed only, and not the feed.

**Seeds.** `sweep --region-losses 1`: 9100000132 and 9100000138, at c6b8dc33.
