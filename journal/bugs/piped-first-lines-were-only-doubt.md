# Lines that were piped while the agent first started were stored only as doubt

- **Found by** an independent tester (a model). It came with [an earlier fix](kept-line-before-the-first-run.md); 0.6.0 kept such lines.
- **Showed.** Three numbered and dated lines were written 3 s before `agent run` read them. All became `blind`, and the fixes were still answered `{"recorded":true}`.
- **Cause.** With no `clock_set`, the agent could not rule out that the clock had been set before it started. And only actions were answered as refused.
- **Fix.** On standard input, `FirstLines` asks the kernel. If the clock has not been set since the source's first line, that line counts as saying `clock_set: 0`. Otherwise each event that loses its time is refused.
- **Test.** `KeptLinesTest`.

The kernel has a process's start by the uptime, and dates its folder in `/proc` by the system clock at the first look. If the two agree, the clock has not been set since.
`ProcessStarts` takes the earliest process for which they do. The agent's own is always one, because the launcher looks at once.

**What failed.** At first only the first process and the agent's own were asked. The unit tests passed, and on a real machine the three lines were still refused:
the first process had mounted `/proc` 211 ms after its start, and the lines were older than the agent. Among many processes one may agree by chance with a clock that was set forward,
so none counts that is older than a process which seems to have been looked at before it started.

| choice | taken | why |
|---|---|---|
| Believe each line that is dated within the unset span | no | A long backlog from a fast clock is sure to reach into that span. Only the first line decides |
| Do the same on the socket | no | A client keeps lines across a boot, of which the kernel knows nothing. It can say `clock_set` |
| Do the same for a source that was heard in an earlier boot | no | Its earlier clock is known to have differed, and it may be sending lines again |

**A false Clear that came with the fix.** The same kind of tester found that a robot with no clock battery begins each boot in the past, so a file of the boot before looks like one of this boot.
Its picture was stored 30 s late, with no doubt at its true time. The kernel's word now holds only if the cluster's time shows that the clock is right, so a right clock pays nothing.
A wrong one needs `clock_set` on its first line, as in 0.7.0. Believing lines that are dated after the agent's launch was no way out, since such a robot launches it at the same false time in each boot.

**What remains.** A line is misdated if the clock is right now, was fast when the line was written, and the line's time falls between the clock's correction (or the boot) and the agent's start. Each byte is then as with a right clock.
A wrong clock's first line, or a known source's, that waits for the cluster's time is still answered before it is judged.
