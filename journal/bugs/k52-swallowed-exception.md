# An entry that could not be decoded would have frozen a Raft member

**Found by** a reading of the code.

**How it showed.** No input is known that does it.

**Cause.** A Raft message commits and applies within its delivery, which drops a `MalformedException` as a bad message. The member's queue
then stayed marked as running.

**Fix.** `RaftTasks` turns that exception into one that halts the node, as it already did on a timer. `Replicas.onDurable` does the same for a live block that
cannot be folded, which was dropped when a peer's message settled it.

**Test.** `RaftTasksTest` and `ReportingTest.aDurableBlockThatCannotBeFoldedIsNotDroppedAsABadMessage`, both seen to fail.

**Cost.** None. The same catch still covers a report that a leader cannot read: it is logged, and its stream waits.
