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

No clock of the machine shows a pause that its kernel does not count, as of a virtual machine. Before the first pong nothing can tell that from a clock that was slow all along.

## Lines that 0.4.0 left waiting

Such a line has only its time by the system clock. The spool is the same, byte for byte, whether that clock was right or was set after the old agent stopped.
So no rule is right in both cases. The agent believes the time, as it does the `t` of any late line, if the kernel does not speak against it: all
the lines lie in this boot, after the log's end, and the machine has never slept. Their span is in doubt as well, so no Clear rests on them.
A clock that was set in that very boot moves them by as much, as it did in 0.4.0. Taking them all for doubt was tried, and lost the Violations of a plain upgrade.
