# A second `key revoke` of an agent marked every Clear since its first theft

**Found by** an independent tester (a model).

**How it showed.** Clears that the second key had sealed long before its theft were put in question for good.

**Cause.** The mission kept only a log's earliest theft, which folds need, and the shards marked from there.

**Fix.** `Revocation` also keeps the last one's own time. A shard marks from that, unless the revocation before it is new to the shard too.

**Test.** `LateRecordTest.aSecondRevocationMarksOnlyTheClearsSinceItsOwnTheft`, seen to fail.

**Cost.** Release 0.4.0 cannot read a mission in which one log was revoked twice by this release. Running agents are sent no revocations.
