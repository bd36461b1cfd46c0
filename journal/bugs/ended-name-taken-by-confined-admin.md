# A confined admin took over a name whose token had ended

**Found by** an independent tester (a model).

**How it showed.** After `cluster revoke`, the north's admin gave `access add` with an unconfined admin's name, and replaced his entry (`confined_admin_takes_ended_name`).

**Cause.** Ended names may be added again, so that they get new tokens. That checked what was granted, and not what was replaced.

**Fix.** Replacing a name takes the right to remove it. That is checked where the order commits, since the first node may know an older entry.

**Test.** `NamedTokenTest`.

**Cost.** A node of 0.6.0 does not pass on the giver. Through it, an ended name can get only its old rights or more.
