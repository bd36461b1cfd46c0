# A node's outage was never told if it ended while the receiver was down

**Found by** an independent tester (a model).

**How it showed.** Neither `firing` nor `resolved` came.

**Cause.** The alert followed from the node's present state alone.

**Fix.** An alert that has fallen due stays due until it is delivered.

**Test.** `AlertSenderTest.anOutageOfANodeIsToldThoughItEndsWhileTheReceiverIsDown`.

**Cost.** Only the sender knows it, so it is lost if that node restarts or the route is edited meanwhile.
