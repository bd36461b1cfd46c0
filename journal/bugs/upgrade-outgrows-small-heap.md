# A long backlog that could not be dated ran a small heap out of memory

**Found by** running a tester's script again, with the package's Java options.

**How it showed.** 0.4.0 left three hours of lines, 6 MB. With a heap of 60 MiB, the upgraded agent died as it delivered them. Nothing was lost.
The second and third cause need no upgrade: a reboot out of range also leaves lines that cannot be dated.

| cause | fix |
|---|---|
| All of 0.4.0's lines became one page, and a page is logged in one task | A page has at most a quarter of the spool's memory. `Inheritance` stores the span by which those lines are judged together |
| Each undated line becomes a blind at the log's end or the mission's start. If a feed had not vouched that far, they all queued in memory | A long queue is logged up to that time, which seals no window |
| Those blinds all lie in one window. Its events stayed in memory after their acknowledgement, since a restart rebuilt the digest from them | Once a robot's window has 64 KiB, the snapshot stores the digest's state, and acknowledged events go |

**Test.** In `PagedSpoolTest`, `linesThatWaitTogetherBecomeSeveralPages` was seen to fail for the first cause, and `linesThatCannotBeDatedAlsoComeBackOnlyAsTheLogIsAcknowledged` for each of the others.
`restartsWhileLinesThatCannotBeDatedComeBackLoseNothing` holds the digest.

**Cost.** A robot hashes with Bouncy Castle, since the JDK's SHA-256 does not give its state.

**On real processes** all 216,000 lines were delivered with that heap, also after a kill while the pages were cut.

**Still open.** The first start holds several copies of all that 0.4.0 left, since it stores a snapshot before it cuts any page. With five hours of lines, 10 MB, it exits on that heap, and so does 0.4.0 itself.
Nothing is lost. A fix must read the old snapshot and log as streams. `LongTailTest` is expected to fail.

**Rejected.** One blind for many undated fixes would drop what lines that were answered as recorded had said.
