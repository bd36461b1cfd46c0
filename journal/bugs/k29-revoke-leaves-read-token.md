# A revoked node kept a working read token

**Found by** an independent tester (a model), and the list of known faults.

**How it showed.** The token in the revoked node's folder read verdicts, evidence and the audit log. Separately, a Prometheus with links
into the cluster's folder sent a new token to the revoked node for five minutes.

**Cause.** `cluster revoke` left the read token alone, since Prometheus would have passed a new one on. Prometheus watches the link's folder
and not the file's, so it saw new targets only every five minutes, but it reads the token at each scrape.

**Fix.** The command revokes, writes the targets, waits 15 s and renews the read token. The example has Prometheus read its targets each
second.

**Test.** `StolenNodeTest.theReadTokenInItsFolderStopsWorking`. The script with a real Prometheus was rerun by hand.

**Cost.** The command takes 15 s longer, and ends every `watch` and console session. If it is killed in between, the read token stays until
`key renew-tokens`, as it says beforehand.

One order for both tokens was the first idea, but a linked Prometheus would then give the thief the new one. A token for each node in the
targets file would need no wait, but Prometheus can only send it in the URL.
