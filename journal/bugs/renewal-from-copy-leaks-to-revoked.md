# Tokens from an older copy of the folder went to a revoked node

**Found by** an independent tester (a model).

**How it showed.** After `key renew-tokens` from a second administrator's folder, `status` sent the new token to the revoked node.

**Cause.** A token ends with the revoked nodes, and the command took those from the folder's own placement.

**Fix.** It takes them from the cluster and from the token in hand (`ClusterClient.nodes`). So does `cluster revoke`.

**Test.** `StolenNodeTest.tokensFromAFolderThatMissedTheRevocationStillNameThatNode`.

**Cost.** None.
