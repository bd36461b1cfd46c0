# A signal handler's record was dated when the interrupted call ended

**Found by** an independent tester (a model).

**How it showed.** `handlers_record_is_misdated`: a picture that a handler recorded during `end(10)` was stored 9 s late, and its true windows were Clear.

**Cause.** The Python client defers such a call, and read the clock only when its turn came. A thread that waited for the lock fared the same.

**Fix.** `record` reads the clock and its lead as it is called.

**Test.** `test_a_signal_handlers_record_has_the_time_of_its_call` in `robot-clients/tests/wire.py`.

**Cost.** Such a line may follow a later one, as any line with a `t` of its own may.

**Options.** Filling in `t` alone would pair it with a later lead, and hide a clock that was set during the wait.
