# During an upgrade, `cluster revoke` said that named tokens had ended, and they worked on

**Found by** an independent tester (a model): `revoke_in_upgrade_keeps_named_tokens`.

**Cause.** A node of 0.6.0 carried the order out, and the command did not look at what it had done.

**Fix.** Unless the audit entry says that they have ended, the command removes each name that has a token, until none is left, and prints its role and regions.

**Options.** Refusing until the upgrade ends would leave a stolen node in. A true message alone would leave the thief an admin.

**Test.** That script, which needs a built 0.6.0.

**Cost.** Those names leave `access list`. One that only a cut-off region knows must be removed by hand, as the command says.
