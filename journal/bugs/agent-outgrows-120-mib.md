# The agent took more than the manual's 120 MiB

**Found by** an independent tester (a model).

**How it showed.** An agent of a three-robot mission had 146 and 151 MiB resident. With a backlog it had 231 MiB.

**Cause.** Little had grown: with the package's Java options, 0.4.0 took 109 MiB and today's agent 114 MiB. But `./jigsaw` lacked those options, and Java's serial collector lets old garbage
fill the largest heap before it collects any. So 0.4.0 too took 262 MiB with ten hours of lines.

**Fix.** Both launchers give the same options. `HeapKeeper` collects when the heap has grown by a quarter, and `agent run` leaves 48 MiB of its heap out of the spool's share.

| 20 hours of lines at 20 a second, given within two minutes | peak resident, of which 24 MiB are mapped files |
|---|---|
| before, with `-XX:MaxRAM=120m` | 146 MiB out of range, 152 MiB as it delivers |
| after | 120 and 132 MiB |
| after, with no bound | 127 and 154 MiB |

**Test.** `LongBacklogTest.aSmallHeapCutsWhatIsInMemoryAndNotTheSpool` holds the share. The figures are from single runs, none under a hard limit, and no test in CI holds them.

**Cost.** A pause of about 30 ms at each such collection. With 120 MiB, lines wait on disk once 1 MiB of events is unacknowledged.

**Tried.** A young generation of 4 MiB promoted more, and took 824 MiB. A fixed largest heap would leave no room for a large mission.
