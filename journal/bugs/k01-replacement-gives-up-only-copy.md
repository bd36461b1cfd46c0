# A replacement gave up the only copy

**Found by** the simulation (seed 530), and shown on real processes by an independent tester (a model).

**How it showed.** One node was silent, and another came back with an empty disk. The cluster replaced the silent one by itself, and 89
of 1,423 acknowledged events were in no answer, also after it had returned whole.

**Cause.** `MoveTracker` gave a leaver up after a further `replaceAfterMs` of silence, and the survivors' disks were then taken on
trust.

**Fix.** Only a revoked leaver is given up, and a revocation is refused while the node may have the only copy, unless the order has
`--accept-loss` ([the guard](second-revoke-kills-cluster.md)). A move in which 0.4.0 had given up a silent node goes back to waiting.
The simulation no longer waives `ACKNOWLEDGED_SURVIVES`, and no run ends early for that overlap.

**Test.** `LastCopyTest.aSilentNodeWithTheOnlyCopyIsAwaited`, and `MoveTrackerTest`.

**Cost.** Availability. If a survivor restarts while a dead node is being replaced, even with a whole disk, the move waits for the dead
node or for an operator. Meanwhile the squad has two voters, and the restarted one answers no query of evidence.

**Options and wrong guesses.** Finishing the move, and asking the old node when it returns, would restore three voters sooner. But
every answer until then would have to be marked as perhaps incomplete, and a second account could become durable meanwhile. Taking the
waiver out showed nothing by itself: 400 seeds of `--moves 1` passed on the old code, so the test stages the faults.
