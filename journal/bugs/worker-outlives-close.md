# A forked worker's refused record left no doubt once its parent had closed

**Found by** an independent tester (a model).

**How it showed.** `worker_outlives_close_unseen`: the worker's `record` raised 6 s after the close, the program began again, and that time was Clear.

**Cause.** The worker told of its loss by memory that only its parent shared.

**Fix.** In both clients that byte is mapped from `NAME.lost`. Every run looks at it before it greets, and at each call.

**Test.** `test_what_a_fork_records_after_the_close_is_doubt_in_the_next_run` in `robot-clients/tests/wire.py`.

**Cost.** One more small file. On a file system with no shared mappings only the parent's run hears, as before. As for any refused `record`, the doubt begins at the source's last line, so an event from before that must be given again.

**Options.** Counting each close after a fork as a crash would doubt every program with workers. A file that is looked for costs a system call at each turn, and a worker that has dropped its rights could not make it. A mapping through the lock's descriptor would keep the lock held.
