# A join token outlasted its maker and its withdrawal

**Found by** an independent tester (a model).

**How it showed.** A removed admin enrolled a machine of her own, and a restore brought a withdrawn token back (`suspects/removed_admin_keeps_join_token`,
`suspects/restore_revives_withdrawn_join_token`).

**Cause.** An invitation knew neither its maker nor its history.

**Fix.** It keeps its maker's `Warrant`, and ends with any part of it. Orders carry the same to the region that commits them. While a restore is in doubt, only tokens
made since work. That left a withdrawn token working after `resume`, as a second tester found. So the folder keeps each agent's latest token among its
[withdrawals](trust-ended-in-a-cut.md), and `resume`, `take-over` and a hand-over end any older one.

**Options.** Ending all join tokens at each removal would strand other people's robots.

**Test.** `SignOnApiTest`, `InvitationsTest`, `WithdrawalsTest`.

**Cost.** A token that 0.6.0 made or rewrote has no maker. That release passes over the new fields, so nothing waits for `finalize`.
