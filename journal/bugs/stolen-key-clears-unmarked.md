# Clears that rested on a stolen key read as all-clear

**Found by** the developers, as a known issue.

**How it showed.** After `key revoke`, the Clears since the theft were listed once. `verdicts`, roll-ups and the feed showed them unchanged.

**Cause.** A revocation only held back windows that were still open.

**Fix.** As a shard takes the revocation, it puts in question its Clears since the theft at every place that the agent could have reached from
its roster position. It uses the marks of [late records](../late-records.md).

**Test.** `LateRecordTest.aRevocationMarksTheClearsSinceTheTheftThatTheAgentCouldReach`.

**Cost.** The mark stays even if the new key later seals the same log. Revocations by 0.4.0 or earlier mark nothing.
