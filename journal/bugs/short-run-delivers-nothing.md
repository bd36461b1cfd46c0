# After a restore, a short run said that all was acknowledged and sent nothing

- **Found by** an independent tester (a model).
- **How it showed.** `agent run` with no input exited 0, and the lost events stayed lost. `agent import` said nothing of events that were gone.
- **Cause.** With nothing unacknowledged, the run ended before its first link could ask what the cluster holds.
- **Fix.** A run that has had anything acknowledged waits up to 10 s for that answer. `agent import` exits 2 and names what is gone.
- **Test.** `RedeliveryTest.aRunThatHasJustBegunOwesWhatTheClusterMayHaveLost`.
- **Cost.** Out of range, a run that is shorter than 10 s ends that much later.
