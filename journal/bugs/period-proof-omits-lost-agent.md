# One lost robot made a period's Clear unprovable

**Found by** an independent tester (a model).

**How it showed.** `prove --to` exited 2, though each half of the period could be proved.

**Cause.** Logs were chosen for the last window, which no longer needs an agent that has left.

**Fix.** The proof also holds the log of each agent that leaves within the Clears or their lookback.

**Test.** `ProverTest.aPeriodHasTheLogOfAnAgentThatIsLostWithinIt`.

**Cost.** A proof may hold a few logs that it does not need.
