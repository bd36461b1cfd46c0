# A recovery dropped the second action of one kind and millisecond

- **Found by** a reading of the code. It came with [an earlier fix](recovery-of-overtaken-action.md); 0.6.0 stores both actions.
- **Showed.** In both clients, `record` took a missing action for a repeat of its kept twin, and `recovered` then lifted the doubt.
- **Cause.** `record` guessed whether a program gave its whole log again, or only what was missing. With one kept action, their calls are the same.
- **Fix.** The program says which it does. `record` drops nothing, and `crashed_after_ms` is the latest kept action's time. The new `recover` takes the whole log, and stores what was not kept. It refuses a log that lacks a kept action.
- **Test.** `test_record_keeps_an_equal_twin_of_every_kept_action` in `robot-clients/tests/wire.py`, which was an expected failure, and `a_whole_log_is_stored_once_and_lifts_the_doubt` on a real cluster.
- **What failed.** Matching by every field, with doubt for near matches, still dropped equal twins. It also doubled up to 256 actions of a program of 0.6.0 whose log has other times than it gave to `record`.
- **Cost.** A program that keeps to 0.6.0's steps gives only what lies after `crashed_after_ms`. It leaves out an unrecorded action that is no later than its last kept one, as it did there. Its calls are those of a program with nothing missing, so only doubt for every such recovery could cover that. The changelog tells it to call `recover`. That was a false Clear, so 0.8.0 removed `crashed_after_ms`, and [only `recover` ends a crash's doubt](../sources-show-intent-and-identity.md).
