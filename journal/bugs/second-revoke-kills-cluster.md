# A revocation during a replacement ended the cluster

**Found by** an independent tester (a model).

**How it showed.** `cluster revoke n2` exited 0 while n4 was still replacing n1. No group elected a leader again.

**Cause.** The guard read the placement, which names a group's new member when the replacement is ordered. The group itself had two
voters until that member had caught up.

**Fix.** The node that takes the order asks the others for their voters and for the squads of which they are up to date. The order is
refused unless, in the view of every member that stays, a quorum of voters remains, two of them placed. That cannot be overridden.
`--accept-loss` overrides only a voter that is down, and a copy that may be the last.

**Test.** `LastCopyTest`, and `UpToDateApiTest` for the order.

**Cost.** A revocation waits for one exchange with the other nodes, and a refusal takes 2.5 s. A stolen node cannot be revoked while
one of its groups has only it and one other voter. There is a new topic between nodes.

**Options and wrong guesses.** Recording each group's voters in the configuration would keep the order a pure function, but the record
would lag behind the group just when it matters.
