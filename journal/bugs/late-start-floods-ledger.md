# A fleet's late start grew the ledger by 20 MB a window

**Found by** an independent tester (a model).

**How it showed.** 500 drones began an hour late, each with a `blind`, near 2,000 sites with `within: 6h`. With no event
arriving, each ledger grew by 20 MB every 10 s, and `status` was mostly Unavailable.

**Cause.** Each window's record names every lost agent. A place's history spilled such a record at once, so none was joined
to the next, and each 32 KiB of the feed spelled the list out again. `status` read and sent every one of those lists.

**Fix.** A history keeps its latest run in memory for as long as it may go on. On disk, feed blocks with long lists are
bundled, and refer back to a blocker that is stored once (`FeedBundle`); readers get the blocks as before. `status` gets the
blockers of only the latest settled run.
Entries of earlier releases are stored as they were, since all members must have the same file.

**Test.** `LedgerTest.aLongListOfLostAgentsIsNotStoredAgainInEachWindow`,
`PageBuilderTest.theStatusGetsOnlyTheLatestListOfLostAgents`. In the tester's run the history's change alone brought the
growth to 2.4 MB a window, and the bundles to 0.6 MB. Bundles without a reference to an earlier one gained nothing, as a shard
settles only a few places in each entry. `status` answered five times of five, in 7 to 23 s, with three nodes on three cores.

**Cost.** The ledger has a new kind of block, and a shard's snapshot a new format, which
0.4.0 cannot read. Each place holds one more record in memory and in
snapshots. While the agents' reach still spreads, each window's list differs and the history stores it whole: about 250 MB,
once, in that run.
