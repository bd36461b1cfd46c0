# A hand-over dropped a Violation whose place was added again too late

**Found** by an independent tester (a model): `hand_over_drops_added_places_violation`. A zone that was added behind the cut was added again after `resume`, and the old nodes then said that all was handed over.

**Cause.** A record counted as taken once the new epoch knew its place by name, though that place had no verdict for its windows.

**Fix.** A Violation or a mark counts as left unless the new epoch has records for all its windows.

**Test.** `HandoverTest.aViolationIsLeftOnTheOldNodesIfItsPlaceIsAddedAgainTooLate`.

**Still open.** The old nodes now keep that Violation and say so, but the new epoch cannot show it: no place can be added for windows that are decided.
