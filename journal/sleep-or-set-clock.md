# A sleep, or a clock that was set

Before its first pong, two things look the same on an agent's own clocks: its machine slept for five minutes, or its clock was five minutes slow and was set.
In both, the system clock leaps forward and the steady clock does not. The lines from before belong five minutes apart in the two cases.

| option | result |
|---|---|
| Take it for a setting, as 0.4.0 did | After a sleep, 15 false Clears and 14 false Violations in the tester's script |
| Take the lines for doubt | Nothing false, but a robot whose GPS sets its clock out of range proves no Violation with what it did before. It is kept for systems other than Linux |
| **Ask the kernel** | Chosen. `/proc/uptime` counts a sleep, and the monotonic clock does not |

A sleep before the first pong is still doubt, since the kernel times it with a clock of whole seconds. After the first pong the kernel is not asked:
the cluster's time shows how much was slept.

## A virtual machine

Its kernel does not count a pause, so there any leap forward may be one. If nothing sets the system clock afterwards, the hardware clock still shows the pause, since most hypervisors run it by the host's.
With neither, each clock reads just as on a machine whose clock was slow all along. The agent cannot tell, so [its first lines are doubt](bugs/paused-virtual-machine.md).

## Lines that 0.4.0 left waiting

Such a line has only its time by the system clock. The spool is the same, byte for byte, whether that clock was right or was set after the old agent stopped.
So the agent believes the time only if the kernel speaks for it: all
the lines lie in this boot, after the log's end, the machine has never slept, and its clock has not been set. Their span is in doubt as well, so no Clear rests on them.

The last shows in `/proc`. Its own time is the system clock's when the first process mounted it, and that process's start is given since the boot. If the two agree with today's clocks within 100 ms,
nothing has set the clock since. If not, it may only have been mounted late, and the lines are doubt all the same. Taking them all for doubt was tried, and lost the Violations of a plain upgrade.
