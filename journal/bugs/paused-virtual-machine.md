# A pause of a virtual machine moved what was done before the first pong

**Found by** a reading of the code.

**How it showed.** A picture was stored 300 s late, and its own windows were Clear.

**Cause.** The agent believed the kernel that the machine had not slept. A guest's kernel does not count a pause.

**Fix.** On a virtual machine, a leap forward of the system clock may be a pause. So is what the hardware clock, which follows the host's, gains on the kernel's count. See [the design](../sleep-or-set-clock.md).

**Test.** `DatingTest.beforeTheFirstPongAPauseThatTheKernelMissesMovesNothing`, seen to fail. The hardware clock was only simulated.

**Cost.** On a virtual machine, a clock that is set forward before the first pong makes the earlier lines doubt.
