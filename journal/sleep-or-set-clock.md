# A sleep, or a clock that was set

Before its first pong an agent cannot tell two things apart: its machine slept for five minutes, or its clock was five minutes slow and was set. In both,
the system clock leaps forward and the steady clock does not. The lines from before belong five minutes apart in the two cases.

| option | result |
|---|---|
| Take it for a setting, as 0.4.0 did | After a sleep, 15 false Clears and 14 false Violations in the tester's script |
| **Take the lines for doubt** | Chosen. Nothing false, but a robot whose GPS sets its clock out of range proves no Violation with what it did before |
| Ask the kernel, whose boot time counts a sleep | Not built. It is right on a real robot. A paused virtual machine, and the script that plays a sleep by moving the clock, show the kernel no sleep, and would get 0.4.0's false Clears |

The third is the fix that is left to try. It needs a script that plays a sleep to the kernel's clock too. Until then `RobotClockTest` lacks its cases of a clock that
is an hour or 1.5 s slow and is then set, and `tests/known/` has the script.
