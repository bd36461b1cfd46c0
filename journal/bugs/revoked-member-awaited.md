# Two nodes went on waiting for a revoked third

**Found by** an independent tester (a model): `suspects/revocation_leaves_evidence_waiting`.

**Cause.** A restarted replica answers for evidence once it has compared with all members. Only a move gave a revoked one up, and a move needs a spare.

**Fix.** `Reconciler` awaits no revoked member. Every acknowledged event is on two members, so on one of the others, unless its loss was accepted with the revocation.

**Test.** `StandInHostsTest.twoNodesAnswerForTheirEvidenceOnceTheThirdIsRevokedThoughThereIsNoSpare`.

**Options.** An epoch that gives a member up with no move would say no more than the placement does.
Raft's pairs cannot do the same, since [a revoked partner may run on](revoked-partner-vouches.md). The refusal of such a revocation now names the override as its price.
