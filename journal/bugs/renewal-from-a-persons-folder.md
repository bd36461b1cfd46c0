# A renewal made a person the cluster's admin

**Found by** an independent tester (a model).

**How it showed.** `key renew-tokens` in a person's folder replaced her token with the cluster's, so removing her name ended nothing
(`suspects/renewal_makes_person_the_clusters_admin`).

**Cause.** A person's folder keeps her token under the names of the cluster's two.

**Fix.** Orders that hand on or replace the cluster's tokens are refused there. Such a folder is known by its two files being equal, which the cluster's never are, so
those that 0.6.0 wrote are known too.

**Options.** Writing the new tokens beside hers would leave her with rights that outlast her name, and lock out whoever has the real folder.

**Test.** `CredentialTest`.

**Cost.** They must be given in the cluster's folder.
