# After `key rotate`, the agent did not start with its new key

**Found by** an independent tester (a model).

**How it showed.** A robot with no token was restarted with the new key, as the manual says. It exited 2, and recorded nothing. So did one with the old key and the new `latest-mission.bin`.

**Cause.** The agent compared its key with the one in its copy of the roster.

**Fix.** An agent that has a spool starts, and leaves the key to the cluster. Such a key could also be that of a new log, under which the old spool would be a second account.
So it sends nothing until it has the mission's changes, and stops if they show that.

**Test.** `RotatedKeyTest`.
