# Good sign-ons were refused, and an expired one taken

**Found by** an independent tester (a model).

**How it showed.** Providers that differ from the tests' one could not be used (`specs/sign_in_never_asks_for_groups`, `reports/long_sign_on_token_is_cut`,
`reports/very_long_sign_on_token_gets_431`, `reports/subject_with_bar_cannot_sign_on`, `specs/watch_ignores_renewed_token_file`, `specs/stale_token_shuts_out_new_key`,
`specs/slow_node_takes_expired_token`).

**Cause.** The scope `groups` was never asked for. Tokens were cut at 4 kB and headers at 8. A subject had to look like a token's name. A token's file was read once. Keys
were fetched twice in 30 s, and meanwhile an unknown one was called wrong. Expiry went by the machine's clock.

**Fix.** The scope is asked for where it is offered. Headers may have 64 KiB. Any printable subject serves. The file is read for each request. Keys may be fetched every 2
s, with 503 in between, and never for a token whose claims already fail. Expiry goes by the cluster's time.

**Test.** `SignOnApiTest`, `CredentialTest`.

**Cost.** A caller with a retired key makes each node ask the provider about once a second.
