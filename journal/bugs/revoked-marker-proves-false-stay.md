# A revoked key's markers proved a stay

**Found by** an independent tester (a model).

**How it showed.** A thief signed markers that ended on a robot's last delivered event. After the revocation, another agent's backlog made a Violation
of a crowd that never was.

**Cause.** A revocation limited coverage, and no facts.

**Fix.** The fold reports no stay beyond the theft on an untrusted marker, and a stay that a good key proves says which revocation it has survived.
The shard cuts all others at the theft, in memory, on arrival and on recall: see [hindsight](../hindsight.md).

**Test.** `WithdrawnFactTest.aRevokedKeysMarkersProveNoStayAfterTheTheft`.

**Cost.** A few bytes in such stays. A revocation from before the upgrade does not cut stays that the shard held then.

**Options and wrong guesses.** Not fixed: if the thief's marker sealed a log in the middle of a window, the robot's own later markers have a wrong
digest. Its places stay Unknown until it is enrolled again.
