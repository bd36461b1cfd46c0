# The agent ran out of memory long before its spool was full

**Found by** an independent tester (a model).

**How it showed.** With the manual's 120 MiB, it took 23 MiB of lines out of range. Then each run died before it delivered any.

**Cause.** The spool was held in memory, and storing or recovering it takes several copies. Lines that wait for the time, as all do in a long jam, also take three times
the room of events.

**Fix.** Only a twelfth of the heap is in memory. Further lines [wait in pages on disk](../../docs/internals/agent.md#the-spool), which count for a quarter of their size.
Cutting the whole spool to that twelfth was tried first, and held seven hours. Paging the log's own events would not have helped, since a long jam's lines have no stamp yet.

**Test.** `PagedSpoolTest`. On real processes, an agent with a heap of 60 MiB took three days at 20 lines a second in 185 MiB of disk. It was killed while it delivered them, and every window was
then Clear but for the planted Violation. With the package's Java options, one day's lines in 81 s took at most 150 MiB resident, of which 25 were mapped files. Sized for a machine of 120 MiB, ten hours' lines peaked at 129 MiB, of which 24 were mapped files; other runs reached 135. The manual gives that figure. It was not run under a hard limit.

**Cost.** What is beyond the memory goes in order, so new lines wait until the backlog before them is nearly acknowledged.
