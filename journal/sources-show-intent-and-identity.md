# A source shows who it is and what it is doing

**The problem.** Six open bugs had two causes. The agent did not know that an action was still running, so a function that stalled, acted and was killed left its window Clear.
And it did not know whether a returning source had kept its numbers: `shows_crashes` was a bare promise, and only one run of the agent remembered a connection.
Timers in the clients [had been tried and undone](bugs/overrun-lost-in-kill.md), because their threads harmed honest programs.

**The design.** The client says what it knows, and the agent keeps the time.

| word | the agent |
|---|---|
| `acting` on each line from an action's record until its end | holds the source's word at the action (`OpenActions`). Silence becomes `blind`, and a hang-up is timed against the tolerance |
| `interrupted` from a run that finds the open action in its file | treats it as that hang-up, if it had not seen one |
| `numbers_id`, with the file's birth time | stores it with the source (`SourceIdentities`). Another is doubt since the last word, and a first one vouches from its birth |

## Choices

| choice | taken | why |
|---|---|---|
| Let the agent time a return | no | After a restart of the agent, a prompt return comes late. The client is still there, and sends its own `blind` if it overran |
| Add `acting` to a line as it is sent | no | A fix that was kept during an overrun would go out without it after a reconnection, and vouch ahead of the `blind`. It is part of the kept text |
| Send the id in a line of its own, as the absence was | no | That line had to be synced before the greeting's answer. Now each line of a connection carries the id inside the agent, so a power cut only repeats the comparison. A connection with no id gets a random one |
| Doubt every late hang-up | no | If the record had not been answered, the action never began. A slow disk and one kill would have been doubt |
| Hang up as usual during an action, as after `retry` | no | The agent would take that for the action's end. The old socket stays open until then |
| Let `recover` in a new file record the log's earlier actions, and lift all doubt | no | A new file may be a lost one. Its actions could count twice, and a program that lost its own log too would vouch for the crash. So the program records them itself, and `first_start` lifts nothing once the agent has known another id |
| Doubt the time before each new source's birth | only where the agent could not have heard it | Otherwise a program that joins a running robot costs a lookback, for actions that others were reporting |
| Require the id on standard input | no | Numbered feeds there are promised to be believed across a restart. They may give one |
| Keep every hash while a recovery is owed | up to 65,536 | A program that never recovers is always owed one |

The undone timers had harmed three kinds of program, so each was looked at again. A Python `close` within an action now waits with its socket and lock. A coroutine that is cancelled before its first step
runs no `finally`, so a finalizer ends its action. The C client is built with `-fexceptions` and ends the action in a cleanup, so a C++ action may throw.

A spool of 0.7.0 has no ids. It believes an id that is older than the source's last word, and the clients give an upgraded file the birth time 0. So upgrading both together costs no doubt.

**Costs.** The robot's log waits for a running action, for up to 30 s if its source says nothing. Java's `act` takes a second sync. A kill of program and agent within one action is doubt until the next start, and in Java that is any kill there.
A plain source that first starts after its mission is in doubt until it calls `recover`. A client with no id is in doubt between any two connections.

**A birth by a slow clock.** At first a birth time was taken as the clock had read it. An independent tester (a model) made a file under a clock that was an hour slow, and set the clock before the agent started:
the source vouched for that hour, and the time of a crash that had lost its folder was Clear. The clients now keep the clock's lead at the birth, as they do for each line, and greet with `numbers_clock_set`.
Correcting the time inside the id would have made it another id. Asking the kernel would have doubted a right clock wherever the kernel cannot tell.

**What remains.** Nothing tells how the clock stood in an earlier boot. So a file that was made then under a slow clock, holds no line, was closed cleanly and was never heard still vouches for too much, unless it seems over a year old.
Doubting every such file would cost a right clock a lookback that `recover` cannot lift.

**Tests.** `ActingTest`, `LostNumbersTest`, `TimedActionsTest`, `SocketLinesTest`, and `wire` and `conformance` of `robot-clients/test`.
