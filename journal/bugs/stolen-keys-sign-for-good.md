# What a stolen node's key can sign (partly fixed)

**Found by** a reading of the code.

**Signed reports.** `verify` could not be told of a revocation, so two stolen keys forged reports for good. `--revoked` now leaves their signatures out of the quorum
(`SignedReportTest`). Putting the revoked nodes into the key would need no option, but clients are promised a key that never changes, and every drain revokes a node.

These stay open. The options were weighed against the code, and not built.

| fault | option | why not |
|---|---|---|
| One key proves a false Clear, until it is revoked | `verify` wants two signers | It would refuse every honest proof of 0.6.0 |
| | The fingerprint says how many | Every auditor's fingerprint would change. And a thief who leads the shard gives the second signer its verdicts |
| A revoked node acknowledges an uninformed agent's events | The agent waits for a second node's word | An honest agent that reaches one node could never empty its spool. Nor does a word that came before the revocation show anything |
