# One node's key made a false Clear's proof verify (K134)

**Found by** a reading of the code.

**How it showed.** Cut each log before a late record, and sign the Clear with one node's key. `verify` exited 0.

**Cause.** One statement that the Clear stood was enough.

**Fix.** `prove` gets a statement from two machines, and each must state every Clear. The node that is asked signs what the place's home has answered it, as it does for a signed report.

| how `verify` knows to ask for two | verdict |
|---|---|
| Always | Every kept proof of a Clear from 0.6.0 would fail, and an expired one cannot be made again |
| By the proof's version | A forger writes the old version |
| By a new form of `cluster` | 0.6.0's `verify` could read no new proof, and a kept Violation's proof would fail a new fingerprint |
| **By the fingerprint alone** | Chosen. The auditor gets it apart from the proof. It is a hash of the old one, so a kept proof still passes its kept fingerprint |

**Test.** `ProofForgeryTest.oneNodesKeyProvesNoClearThatALateRecordHasBroken`: alone, twice under two certificates, and beside an honest node's statement.

**Cost.** A Clear's proof needs two nodes in reach. `mission fingerprint` prints another value, once. A thief who runs the stolen node can still lie to the second signer as a shard's leader, until it is revoked.
