# An upgraded node kept the admin token itself

**Found by** a reading of the changelog (K33).

**How it showed.** A node's folder from before 0.4.0 held a working `secrets/admin.token` until `key renew-tokens`.

**Cause.** The node worked out the digest at each start, and never stored it.

**Fix.** It stores the digest and deletes the token. If its `secrets/` cannot be written, it starts as before. Only renewal helps against
copies that were made earlier.

**Test.** `ClusterFolderTest.anOlderNodesAdminTokenGivesWayToItsDigest`. It was not rerun on real processes.

**Cost.** To go back to a release before 0.4.0, copy the cluster folder's `secrets/admin.token` to each node.
