# A sleep went unseen if the clock had just been set back by as much

**Found by** [the agent's property test](../whole-agent-test.md), seed 559486.

**How it showed.** The system clock was set back by 1.5 s, and 0.4 s later the machine slept for 1.5 s. The next pictures were dated 1.5 s early.

**Cause.** The kernel was asked about a sleep only when the system clock had leapt against the steady one, and the two leaps cancelled.

**Fix.** After its first pong the agent also asks as it works, at most every 20 ms. It believes a gain of over 1.1 s, since a container may show that count in whole seconds.

**Test.** `DatingTest.aSleepThatUndoesASettingOfTheClockMovesNothing`. It was not run on real processes.

**Cost.** Up to 50 reads of `/proc/uptime` a second.

**Limit.** Such a pair is still missed until the next pong if the sleep is shorter than that.
