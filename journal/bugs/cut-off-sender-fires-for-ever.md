# A cut-off sender fired a resolved breach again, for ten years

**Found by** an independent tester (a model).

**How it showed.** Alertmanager got firing, resolved, firing, and no end.

**Cause.** Any delivered end counted for good.

**Fix.** Deliveries keep the last time of each message, and nodes copy that. At Alertmanager an alert fires if it was last repeated after
its last end, and is ended again.

**Test.** `PagingTest.whatACutOffSenderFiresAgainIsEndedAgain`.

**Cost.** The deliveries file has version 3. The stale repeat still reaches the pager once. If the cut-off node dies before it has saved or
passed on that repeat, nothing ends it.

**Options and wrong guesses.** Stopping repeats while a shard is unheard leaves the race, and loses alerts when Alertmanager restarts.
