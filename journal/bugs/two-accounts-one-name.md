# Two accounts with one name were one in the audit log

**Found by** a reading of the code.

**Cause.** The log had only `preferred_username`, which a provider need not keep unique.

**Fix.** An entry also has the subject, as `account`.

**Options.** Adding it to every `who` would break readers that match names. Giving the plain name to the first account needs a claim that both sides of a cut could make.

**Test.** `SingleSignOnTest`, with two accounts on real nodes. It replaces a test of `SignOnApiTest` that showed the bug, whose nodes are never finalized.

**Cost.** It waits for `cluster finalize`. A note on an incident still shows the name alone.
