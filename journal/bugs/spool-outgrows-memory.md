# The agent ran out of memory long before its spool was full

**Found by** an independent tester (a model).

**How it showed.** With the manual's 120 MiB, it took 23 MiB of lines out of range. Then each run died before it delivered any.

**Cause.** The spool is held in memory, and storing or recovering it takes several copies.

**Fix.** The spool is cut to a twelfth of the heap, so it refuses lines, with doubt, before memory runs out. A spool on disk would hold more, and was not built.

**Test.** `LongBacklogTest.aSpoolFillsBeforeTheHeapDoes` holds the bound. That a twelfth is enough was seen only with the tester's script.

**Cost.** With 120 MiB the spool holds 5 MiB. All 64 MiB take a heap of 768 MiB.
