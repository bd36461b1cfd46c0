# A forked worker's refused record left no doubt at its own time

- **Found by** a reading of the code.
- **Showed.** Its skipped number gave doubt only since the source's last line.
- **Cause.** The shared flag had no time.
- **Fix.** The file also holds the earliest `t`, from which the parent records a `blind`.
- **Test.** `test_a_forks_refused_record_is_doubt_from_its_own_time`.
- **Cost.** None.
- **Options.** Two workers that are refused in the same microsecond can overwrite each other's time. A lock would have to be safe after a fork.
