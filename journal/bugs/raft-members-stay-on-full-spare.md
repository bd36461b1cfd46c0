# Raft members stayed on a full spare, and the drain never ended

**Found by** a reading of the code, and by an independent tester (a model) on real processes.

**How it showed.** The squads of a drained node passed a full spare by and went to another. The shard and the control group stayed on the full one. A node that holds
something and is full is never ready, and `cluster drain` waits for that.

**Cause.** A node counted as full only once a squad was moving to it, and cancelling that move did not take back the Raft members that came with it.

**Fix.** Any node whose disk has been full for 10 s is passed over. A full node that has no squad gives its Raft members to a spare with room.

**Test.** `NodeReplacementTest.aSpareThatFilledWhileItWasIdleIsPassedOver` and `aSpareThatCannotTakeTheCopyGivesWayToAnother`, both seen to fail. The tester's script, with a spare on a small tmpfs, now passes on real processes.

**Cost.** If the only spare is full, a dead node's groups stay at two voters until it has room.

**Ruled out.** That a start which reads for over 10 s costs a node its work. It counts as silent meanwhile, as it serves nobody, and is replaced only after 60 s more, like a node that is down.
`aStartThatReadsForLongSaysSoAndKeepsItsWork` shows a start of 30 s.
