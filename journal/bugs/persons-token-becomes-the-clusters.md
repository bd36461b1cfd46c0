# A person's token became the cluster's

**Found by** an independent tester (a model).

**How it showed.** With `--token-file`, `cluster revoke` published the token as the read-only one, and added nodes took it for the admin token
(`operator/revoke_publishes_named_token`, `operator/added_node_takes_named_token_for_admins`, `suspects/added_region_takes_named_token_for_admins`).

**Cause.** `ClusterFolder` returned the caller's token from the methods that also gave the cluster's for storing.

**Fix.** A caller's token is a `Credential`, which signs a request and cannot be read back. `readToken()` and `adminToken()` read only the files.

**Options.** Mending the three callers would have left the trap for a fourth.

**Test.** `CredentialTest`; `NamedTokenTest` searches every folder, log and backup for the token.

**Cost.** `cluster add` and `add-region` need the folder's admin token beside `ca.key`.
