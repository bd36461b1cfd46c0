# Signals, forks and coroutines lost or misdated a picture

**Found by** an independent tester (a model).

**How it showed.** `specs/signal_handler_overwrites_picture`, `forked_worker_loses_picture`, `idle_worker_keeps_source_locked` and `awaited_action_overruns_unseen`. The C client had the two of forks.

**Cause.** A handler runs within the call that it interrupts, and the lock let it in. A child shares its parent's file, number and `flock`. Calling an `async def` runs none of it.

**Fix.** An interrupting call is put off until the other ends, and an interrupted write is cut off and skipped. A child closes the lock and the socket, and its calls are refused; a refused `record` sets a shared byte, for which the parent skips a number. `act` times a future or an awaitable to its end, and a stop before that is doubt.

**Test.** Five cases of `robot-clients/tests/wire.py`.

**Cost.** A program that forks to become a daemon must open its source afterwards. A handler that exits turns the interrupted event into doubt.

**Options.** Refusing the handler's calls would crash a program that stops as the manual says. Masking signals does not stop Python from running a handler that another thread has received. A POSIX lock is not inherited, but does not keep out the same process or a client of 0.6.0.
