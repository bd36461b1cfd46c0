# `/v1/ready` was 200 on a node that was behind

**Found by** an independent tester (a model).

**How it showed.** 154 ms after a cut of 20 s had healed, the node was ready, and lacked 21,889 of 45,316 acknowledged events.

**Cause.** Readiness went by `reconciled`, which only a start, damage or a missed epoch clears.

**Fix.** Each request checks that the node is [up to date](../up-to-date.md), for its squads and its Raft groups.

**Test.** `UpToDateTest`, `UpToDateApiTest.aNodeThatHasFallenBehindIsNotReady`, and
`LastCopyTest.aMemberThatMissesItsShardsLogIsNotUpToDate`.

**Cost.** Each `/v1/ready` and each scrape of `/v1/metrics` costs one exchange of ranges with the peers, and a linearizable read in
each group. Requests that come together share the exchange. On a node that is behind, the answer can take 1.5 s.
