# A hand-over called itself whole, and dropped Violations, marks and revocations

**Found** by independent testers (models): `takeover/hand_over_drops_limits_violation` and `suspects/hand_over_drops_mark_of_stolen_key`.

**Cause.** It trusted the new epoch to find breaches of limits and marks again from the logs. But both can rest on an order that only the old epoch has. Revoked keys were not sent at all.

**Fix.** Revoked keys go first, and are revoked again. A `limits` Violation enters the shard as a breach that holds under any version. A mark with no events is copied onto the new epoch's Clear.
`VerdictComparison` then reads each mark's windows once more, and counts a mark as left while any is open or plainly Clear. The old node then says "Keep this node running", and tries again.

**Test.** `HandoverTest`, with the `resume` before and after the link's return.

**Cost.** It waits for `cluster finalize` (`WHOLE_HANDOVER`), since a shard of 0.6.0 would take a `limits` record for a place's. An old node is kept until the windows of its marks are decided.

**Options.** Only counting these as left would have been honest, but a lost change of limits cannot be repeated for windows that are decided, so the old nodes could never go.
