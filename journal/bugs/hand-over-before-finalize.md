# Old nodes that had missed `cluster finalize` withheld a revocation, and said that all was handed over

**Found by** an independent tester (a model): `hand_over_before_finalize_drops_revoked_key`.

**Cause.** They went by their own format, which no order reaches after a take-over, and counted nothing that they withheld.

**Fix.** The new epoch says whether it takes all. Until it does, revocations, ends of access, tokens and `limits` Violations count as left, and are offered again every 30 s.

**Test.** `EndedTrustTest.nodesThatMissedTheFinalizingKeepItUntilTheNewEpochCanTakeIt`.

**Cost.** Before the cluster is finalized, they also count those that the mirror had.

**Options.** Sending all regardless would make a stand-in of 0.6.0 fail the whole hand-over.
