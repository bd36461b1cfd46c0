# A restarted agent refused kept collects of a new kind

**Found by** an independent tester (a model).

**How it showed.** `clients/restart_drops_new_kind`: three kept collects were refused as of an unknown kind, and the client forgot them.

**Cause.** Each run began with its folder's mission. The update came seconds after the socket opened, or never.

**Fix.** `KeptBriefing` stores each update before the agent follows it. A run begins with that, and asks only for later changes. `--kind` of `agent run` goes by it too.

**Test.** `ChangedMissionTest`, also across a restore.

**Cost.** One small file beside the spool, which 0.6.0 ignores.

**Options.** Answering `retry` until the cluster is heard would stall a source for a whole jam. Storing any kind would let a misspelt one count for no rule. So a kind that the agent has never heard of is still refused, with doubt. `KnownRow` stays, since it is synced with the log and keeps the doubt if the briefing is lost.
