# The `watch` and `verdicts` of 0.6.0 fail on the cause `history_lost`

**Found by** an independent tester (a model), after a restore of a finalized cluster.

**Cause.** Commands read records in the ledger's binary form, and 0.6.0 exits 70 at a cause that it does not know.

**Outcome.** The changelog's first upgrade step: upgrade every command and Java reader before `cluster finalize`. Until then no such record is made. Promise 9 covers nodes and agents, and the JSON feed is unchanged.

**Options.** A node could rewrite each record for an earlier command. That is code only for old programs, and it would have to name a false cause. Refusing such a command at once would stop a `watch` that works until a disaster, and it sends nothing that tells its release.
