# `evidence` waited a minute on a node whose disk hung

**Found by** an independent tester (a model).

**Cause.** The hung write held the stripe's thread, while the HTTP thread went on sending heartbeats. So the client never tried another replica.

**Fix.** Another thread answers *unavailable* once the stripe has run no task for 2 s (`HungLoopWatch`). A plain time limit would also fail a
replica that is only busy, and the others with it.

**Test.** `HungDiskQueryTest`, seen to fail. On real processes the slowest of 12 commands then took 5.2 s.

**Cost.** One timer for each page.
