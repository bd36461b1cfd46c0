# A greeting into a full spool erased the doubt for what had been refused

**Found by** an independent tester (a model).

**How it showed.** An emission was refused out of range. Then a second client named its `concerns`, and the emission's windows were Clear.

**Cause.** Such a line is taken with no room, and marked the log complete up to its time.

**Fix.** The loss so far is put before each line that is taken with no room.

**Test.** `LongBacklogTest.aGreetingWhileThereIsNoRoomVouchesForNothingThatWasRefused`, seen to fail.

**Cost.** None.
