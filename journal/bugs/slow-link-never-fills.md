# An emptied node never filled over a slow link

**Found by** an independent tester (a model).

**How it showed.** At 8 Mbit/s its links carried 176 MB in 91 s, and it kept 24,920 of 480,000 events.

**Cause.** `Repair` gave a fetch up after 1 s, asked again, and threw away the late answer. Once the open answers took over a second,
all were late.

**Fix.** Time no longer says that a fetch is lost. A peer answers in order, an overdue answer brings only an empty probe, and a fetch
is repeated when a later one is answered first (`FetchQueue`). An overdue gap is also asked of the other peer, so that one stalled peer
holds nothing back.

The same mistake was in three more places: the gate's copy of a Raft log, which also started over after 1.2 s of silence and whose
offer ended after 30 s; the repair of a ledger; and the spread of a configuration. Each now probes in place of asking again, and keeps
what has come. MicroRaft's own transfer of a snapshot needed no change.

**Test.** `SlowLinkTest`, `LedgerTest.aLongLedgerIsFetchedAtTheSpeedOfASlowLink`, `ControlTest.aLargeChangeReachesANodeOverASlowLink`,
`RepairTest.anEmptyDiskIsFilledHoweverSlowTheLink`, at 20 and 2 kB/s, and `aLostAnswerIsAskedForAgain`.

**Cost.** When both links are slower than one answer a second, a range can come once from each peer. The format of Raft's messages is now 5.

**Options and wrong guesses.** Keeping late answers without stopping the repeats would still fill the link with copies. A patience that
doubles would make the recovery from a lost message slow after every long fault.
