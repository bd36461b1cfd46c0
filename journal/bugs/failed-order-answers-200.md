# An order that failed slowly had status 200

**Found by** an independent tester (a model).

**How it showed.** `agent-retire` at a cut-off node gave status 200, and was not in the audit log.

**Cause.** After a second the node sent a blank line as a heartbeat, which fixed the status. The error was only in the body.

**Fix.** Only a sender with `Prefer: heartbeats` gets any. The Java client sends that, and reads the body.

**Test.** `OrderAccessTest`, which failed with 200.

**Cost.** Other senders hear nothing for up to 15 s while there is no leader.
