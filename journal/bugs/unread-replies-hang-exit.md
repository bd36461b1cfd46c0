# The agent never exited if its client read no replies

**Found by** an independent tester (a model).

**How it showed.** A parent wrote 5,000 fixes to a pipe, closed it, and waited for the exit. All were delivered, and the agent ran on.

**Cause.** The end of input waited for the last reply to be written, with no limit.

**Fix.** It stops waiting once one reply has not been taken for 15 to 30 s.

**Test.** `RepliesTest.aClientThatReadsNoneIsNotWaitedForForEver`. It uses the new limit, so only the tester's script was seen to fail.

**Cost.** A client that reads its replies only that long after its last line loses some.
