# A cancelled plan's files, a refused revocation, and a resume in an old format

An independent tester (a model) saw each once.

**A cancelled plan's files applied nothing.** `mission.seen` counted the plan's edits as applied, so they looked like somebody else's later change. It now keeps each plan's region and number. The next `apply` reads the audit log after that number,
and treats a cancelled plan as it treats an order that a restore has lost (`PlanFates`, `CancelledPlanTest`). The list of waiting plans would not do: a plan leaves it both when it is cancelled and when it is carried out.

**A refused `cluster revoke` had revoked the host's stand-in.** The stand-ins must go before new tokens are made, so the command revoked them before it checked its own token, or whether the host's region could do without the host. Both checks now come first.
The host's order is rehearsed with the loss accepted, since it is otherwise refused just for running stand-ins, and the command refuses if the rehearsal had to accept anything else (`RefusedRevocationTest`). A node that fails between the rehearsal and the order can still leave it half done; giving it again finishes it.

**Clears came back as `too_close` after one region was restored from a backup of 0.6.0.** The cause was not traced. The region had decided in the newer format, and decided the same windows again in the older one.
`resume` now asks the other regions which format they use, and is refused until `cluster finalize` has been given again (`Upgrades.resumption`, `ResumeBehindTest`). A cluster with no other region has nobody to ask.
