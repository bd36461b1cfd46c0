# Named tokens outlived a node's theft, and new ones were sent to it

**Found by** an independent tester (a model).

**How it showed.** A token that the stolen node had seen gave orders after `cluster revoke`, and its replacement was sent to that node
(`suspects/known_revoke_leaves_named_tokens`, `operator/new_named_token_sent_to_revoked_node`).

**Cause.** Only the folder's tokens were renewed, and only they named the revoked nodes.

**Fix.** The revocation ends every named token in the same commit. The names stay listed, so that the admin sees whom to serve again. New tokens end with the revoked
nodes' names.

**Options.** Sparing the giver's token would leave the thief an admin. Ending it halfway would stop the command's second order, so it is refused beforehand.

**Test.** `GrantsTest`, `NamedTokenTest`.

**Cost.** After a theft everybody needs a new token. `cluster revoke` takes only the folder's admin token.
