# The black box's judge hung on its own workers

**Found by** judging one history again: it hung for ten minutes, waiting for a worker that slept on a lock.

**Cause,** by reading. The pool ends its workers by SIGTERM. They had inherited a handler in Python, which does not run if the signal comes just before such a sleep.

**Fix.** The workers are forked with no handler.

**Test.** None. It was seen once.
