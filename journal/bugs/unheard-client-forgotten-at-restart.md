# A restart forgot a client that had not spoken

- **Found by** a reading of the code.
- **How it showed.** In a unit test, a camera that had connected and said nothing did not come back after the agent's restart, and pictures were in no doubt.
- **Cause.** The spool knew nothing of an open connection. And the seat of one that had hung up went to the first feed that spoke after the restart.
- **Fix.** The spool notes quiet connections, and which sources were connected beside them. A restart leaves their seat vacant, and none of those sources can take it.
- **Test.** `SuccessionTest.aClientThatWasQuietUntilTheAgentStoppedIsInDoubtUntilANewOneSpeaks` and `aPilotThatWasThereDoesNotReplaceAnUnheardClientAfterARestart`.
- **Cost.** A client that stays quiet over a restart is doubt until it speaks.
