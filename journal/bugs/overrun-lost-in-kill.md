# An action that overran left no doubt if its program was killed

- **Found by** an independent tester (a model).
- **Showed.** A function given to `act` stalled for 6 s and took its picture, and the program was killed. The picture's window was Clear for good, with the Python client and with the Java library. The C client had the same code.
- **Cause.** The overrun was noticed only when the function returned.
- **Fix.** A timer notes on disk that the action is overdue. The next run records a `blind` from the action until its own start. The socket clients also skip a number, so the agent doubts their absence whatever the robot's clock has done.
- **Tests.** `robot-clients/tests/wire.py` and `KilledActionTest`. On real processes the window is now Unknown with Python, and a marked Clear with a Java robot whose fixes went on meanwhile. With the Java note deleted it is plainly Clear again.
- **Cost.** A thread for each source that calls `act`, and two unsynced writes of 32 bytes for each action. C programs link with `-pthread`, and Python needs `ctypes`.

| option | outcome |
|---|---|
| Doubt every action that a kill interrupts | It needs no thread, but breaks the promise that a crash of a source that records first is no doubt |
| The agent times the hang-up | It needs a new word for "returned", and sees nothing if it dies too |
| A Python thread that sleeps and then writes | It cannot run while a device's library holds the GIL, which is a likely stall |
| **A thread that reads a timer into the mapped file** | Chosen for Python: the kernel does the write. The test's stall holds the GIL |

**What a tester (a model) found in the fix.** A clock that was set an hour ahead before the restart made the doubt begin an hour early, which marked earlier Clears. The socket clients' note now has the uptime and the boot too. After a reboot, and in Java, only the system clock dates it, and that stays open.

**What remains.** The doubt comes with the next run, so until then the window can read Clear, as it does while the function still hangs: `sources/overrun_without_restart`. A power cut loses the note in the moment before its sync, or, while the GIL is held, before the kernel writes the page back.
