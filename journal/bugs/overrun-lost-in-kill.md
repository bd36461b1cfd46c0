# An action that overran left no doubt if its program was killed

- **Found by** an independent tester (a model). **Fixed in 0.8.0:** [the source now says what it does and who it is](../sources-show-intent-and-identity.md). The rest of this page is about 0.7.0.
- **Showed.** A function given to `act` stalled for 6 s and took its picture, and the program was killed. The picture's window was Clear for good, with the Python client and with the Java library. The C client has the same code.
- **Cause.** The overrun is noticed only when the function returns.
- **Fix in Java.** A timer notes on disk that the action is overdue. The next run records a `blind` from the action until its own start. It costs a thread.
- **Test.** `KilledActionTest`. On real processes the window is now a marked Clear, with a robot whose fixes went on meanwhile. With the note deleted it is plainly Clear again.

| option | outcome |
|---|---|
| Doubt every action that a kill interrupts | It needs no thread, but breaks the promise that a crash of a source that records first is no doubt |
| The agent times the hang-up | It needs a new word for "returned", and sees nothing if it dies too |
| A Python thread that sleeps and then writes | It cannot run while a device's library holds the GIL, which is a likely stall |
| A thread that reads a timer into a mapped file, so that the kernel does the write | Built for Python, with a plain thread for C (1e7fe3d6, 13d92da8), and **undone** |

**Why it was undone.** It made the first script's window Unknown. But in 15 minutes a tester (a model) found that it harmed honest programs which 0.6.0's clients served:

| program | harm |
|---|---|
| C, after `mlockall` under a plain user's limits | Every `jigsaw_act` failed, so the robot never acted. By reading, the thread's 8 MiB stack could not be locked |
| Python that closes in a handler of SIGTERM, or whose task is cancelled before its first step; C++ whose action throws | An action of milliseconds left doubt until the next start |
| Python that forks after `act` | A warning about threads |

A C program that spins under `SCHED_FIFO` on one core also kept its false Clear, as the timer's thread never ran. Each has a likely cure, but these came in plain use, the bug needs a stall and a kill, and no tester was left for a second try.
Java's held under throws, interrupts, nesting, virtual threads and kills.

**What remains in Java.** The doubt comes with the next run, so until then the window can read Clear, as it does while the function still hangs. Only the system clock dates the note.
So a clock that is set ahead before that run makes the doubt begin too early. That was seen with the Python attempt, and holds for Java by reading. A power cut loses the note in the moment before its sync.
