# A renewal of the tokens was in the audit log twice

**Found by** an independent tester (a model), in [the fix for restored tokens](restore-revives-tokens.md).

**Cause.** The cluster's folder dates a renewal by its audit entry, some milliseconds after the cluster's own reading. A node that ran from
that folder took the same tokens for later ones, and ordered them again.

**Fix.** A folder's tokens are ordered again only if they differ from those in force. It costs nothing.

**Test.** `StolenNodeTest.aRenewalIsInTheAuditLogOnce`.
