# A revoked node's reports still counted if a follower passed them on

**Found by** a reading of the code.

**How it showed.** On simulated nodes, the leader knew of a revocation and a follower did not. A breach that the revoked node sent through the
follower was published.

**Cause.** Only connections were checked for revocation.

**Fix.** The leader drops a relayed message whose author it knows to be revoked.

**Test.** `MissionTierTest.theLeaderTakesNoRelayedReportOfANodeThatItKnowsIsRevoked`, seen to fail.

**Cost.** None.
