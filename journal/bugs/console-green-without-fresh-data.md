# The console read green or current when it was not

Found by an independent tester (a model): seen in Chromium.

**Cause.** A card left out unseen breaches. The board had no feed, so it waited for a request to time out. Playback was read once. A history's cell ignored its windows that were not due.

**Fix.** Cards count unseen breaches. The board asks the time twice a second, and greys after 3 s as the other views do. Playback is read again and says when. A cell is green only once all of it is decided. Signing out drops drafts.

**Test.** `RegionBoardTest` and `ConsoleAttentionTest`, which failed first.

**Cost and options.** An open playback reads evidence every 10 s. Somebody who changes tokens must copy their draft.
