# The audit log had another's name

**Found by** an independent tester (a model).

**How it showed.** A backup was audited under `--who`, and somebody who signed on as `ada` could not be told from the token of that name
(`operator/backup_audited_under_any_name`, `specs/signed_on_person_takes_anothers_name`).

**Cause.** Backups are read apart from other orders, and a provider's names were taken as they came.

**Fix.** Both paths sign the order with the caller's name. A signed-on name that a token has had gets the provider's subject added.

**Options.** Adding the subject always would also part two of the provider's accounts with one name, but changes the `who` that programs compare.

**Test.** `SignOnApiTest`.

**Cost.** None.
