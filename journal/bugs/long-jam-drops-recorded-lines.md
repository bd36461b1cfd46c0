# The end of a long backlog was dropped when the link returned

**Found by** an independent tester (a model).

**How it showed.** A robot with two numbered feeds was out of range for 100 minutes. Each line had been answered `recorded`, and the last ones never reached the cluster.

**Cause.** Lines that had waited for the time went into the queue for the other feed, where they take eight times the room, and met a full spool.

**Fix.** Such lines are [never refused](../positive-word.md). That alone left a queue that filled the spool, and so moved one event for each acknowledgement while new lines
were refused. An event now leaves the queue whatever the room, since that frees some. While waiting lines are read, a queue of half the spool ends the wait for other
feeds' first words, and a feed that is 30 s behind by the lines' times is given up.

**Test.** `LongBacklogTest.linesThatFillHalfOfTheSpoolOutOfRangeAreAllDeliveredSoon`.
