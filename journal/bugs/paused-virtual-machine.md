# A pause of a virtual machine moved what was done before the first pong

**Found by** a reading of the code.

**How it showed.** A picture was stored 300 s late, and its own windows were Clear.

**Cause.** The agent believed the kernel that the machine had not slept. A guest's kernel does not count a pause.

**Fix.** On a virtual machine, a leap forward of the system clock may be a pause. So is what the hardware clock, which follows the host's, gains on the kernel's count. See [the design](../sleep-or-set-clock.md).

**Test.** `DatingTest.beforeTheFirstPongAPauseThatTheKernelMissesMovesNothing`, seen to fail. The hardware clock was only simulated.

**Cost.** On a virtual machine, a clock that is set forward before the first pong makes the earlier lines doubt.

**A pause that no clock shows** leaves only a slow clock. So if the first pong finds a virtual machine slow, and its hardware clock is missing or too coarse to deny a pause, each earlier line gets all that span.
That is not so if an earlier run found it as slow, and it never reaches before the log's end. The test is `aPauseThatNoClockShowsLeavesThePictureAtItsTimeOrInDoubt`, which was an expected failure.
It costs such a machine, when its clock is truly slow, the actions before that one pong: they are doubt, and prove no Violation.

**A clock that was fast by more than the pause** hid it too (`alsoIfTheClockWasFastByMoreThanThePause`). The wrong guess was that the error bounds the pause. It does not, since nobody knows how the clock stood before.
Since 0.8.0, with no hardware clock, a first pong that finds the system clock wrong either way lets each earlier line be as much older as the gap since the log's end. A right clock pays nothing.
`aVirtualMachineThatWasNotPausedGetsClear` expected a Clear from a fast clock with no hardware clock. That is the same history as the bug's, so that case now expects doubt until the first pong.

**A hardware clock** counts whole seconds, and can miss a pause of up to 2.5 s. At first that was doubted only where the system clock was wrong by no more than that, on the same wrong guess.
An independent tester (a model) paused a simulated machine for 900 ms, with a clock that was 30 s wrong either way: the picture was stored late by more than the tolerance, with no doubt (`alsoIfThePauseIsTooShortForTheHardwareClock`).
Now any wrong clock lets each earlier line be up to 2.5 s older. The two cases that expected a Clear from a wrong clock beside a hardware clock have the same history, and now expect doubt until the first pong. A right clock and real hardware pay nothing.

**What is left.** A clock that is wrong by just the pause looks right.
