# Single sign-on, and the operator's own certificate

The console may keep no token where a script can read it, and a region that is cut off must still admit its people.

| the console's session is | outcome |
|---|---|
| The provider's ID token, in a cookie | Not built. Keycloak's lasts five minutes, so a cut from the provider would sign a whole shift out |
| A refresh token, which the node uses | Not built. It fails in a cut too, and the node would hold a secret of each person |
| An entry in the control group | Not built. Each sign-in would be an order, and none could begin with that group down |
| **A cookie with the name and groups, sealed by the node** | Chosen. It needs no storage, and outlasts a restart. Rights are looked up for each request, so a revoked grant acts at once |

Its costs: the provider's removal of a person acts only at the next sign-in, up to 14 hours later, and each node has its own session. Cookies do not cross hosts anyway.

A person has one role. Somebody who views everywhere and operates in one region therefore gets only the second. To give the higher role in the union of the regions would grant what no group has.
Somebody whom the provider calls `admin` goes by their e-mail address, since the folder's `admin` may write any name into the audit log.

The protocol is Nimbus's. It was run in Chromium against the mock (`SingleSignOnTest`), and once against Keycloak 26.7.3, with PKCE required, for the console and for `--token-file`.
Keycloak needs a group mapper and an audience mapper on the client. One thing failed: a token with an unknown key made Nimbus's limit on fetches look like a provider that is away, so the command exited 4 and not 2.

**The certificate** is chosen by the name that a caller asks for. A second port would have needed a setting and a firewall's rule. Using it under the node's own host would break every command, which trusts only the cluster's CA.
It was tried with `curl` and an RSA pair from `openssl`, on a running node.
