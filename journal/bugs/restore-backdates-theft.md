# A restore dated a theft from an earlier rotation

**Found by** an independent tester (a model).

**How it showed.** After the key was revoked again, nothing that it had honestly sealed since the rotation could be proved.

**Cause.** The folder took the end of each revoked key for its theft, and the revocation took the earliest. A key that had been rotated out
ends before any theft.

**Fix.** No key's theft is earlier than the log's first, and each key keeps its own.

**Test.** `RestoreTest.aKeyIsRevokedAgainFromItsTheftAndNotFromAnEarlierRotation`, seen to fail.

**Cost.** None.
