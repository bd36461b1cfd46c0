# A revocation in a cut listed a removed name again, and missed a token

**Found by** an independent tester (a model): `revoke_in_cut_relists_removed_admin`.

**Cause.** It wrote a word for each name that its region knew, dated at the revocation. That beat the other side's earlier removal, and said nothing of names added there.

**Fix.** Regions share one more word, the time before which all tokens have ended, and apply it whenever they merge lists. Each token's end is dated a millisecond after
the token itself, so any later order about the name wins. A new token is dated no earlier than that time, whatever its region's clock says.

**Options.** A setting of its own would need a new message. Stored as a removed name, it passes through nodes of 0.6.0 unchanged.

**Test.** `GrantsTest.anEndOfTokensInACutRevivesNoNameAndMissesNoEarlierToken`, which failed first.
