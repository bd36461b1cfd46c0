# A take-over brought back a revoked node, a removed admin and old tokens

**Found by** an independent tester (a model): `handover/node_revoked_in_cut_is_trusted_again`. Another found `hand_over_drops_end_of_access` and `restore_revives_tokens_that_revoke_ended`.

**Cause.** Those orders were given behind a cut, so the mirror lacked them. The folder's placement knew of the revocation, but a take-over marks every old node as revoked, and trusts each to hand over.

**Fix.** `Withdrawals` is the trust that orders have ended, with the times. The folder that gave them keeps it, and `take-over` and `resume` apply it again. Old nodes that come back hand it over. What was granted after a removal stays.

**Test.** `EndedTrustTest` has the hand-over, and `WithdrawalsTest` the folder's record. The script was run again with a removed admin too.

**Cost.** One more file, `withdrawals.bin`. The hand-over's part waits for `cluster finalize`. An order that was given over HTTP, in a region that then burns, leaves no trace.
That is covered by [suspending everybody's access there](restore-revives-access-ended-elsewhere.md).

**Options.** Repeating `access remove` would also end a name that was added again. The cluster's own tokens come back only after `resume`, since the commands until then need the old ones.
A first draft did not hand them over, lest a stolen node choose its own. But a leaked token then worked for good, and any node that is not revoked is trusted that far.
