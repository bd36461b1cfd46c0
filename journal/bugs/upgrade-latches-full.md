# A brief lack of room out of range refused every line until the next link

**Found by** an independent tester (a model), attacking the backlog that waits on disk.

**How it showed.** After an upgrade out of range, with three hours of 0.4.0's lines and a small heap, every line was refused though the spool was nearly empty.

**Cause.** The old lines all lay in memory until they were paged out, so the first new one found no room. That state ended only once the cluster's time was known.

**Fix.** It ends whenever there is room. Lines of an earlier run take no new line's room in memory.

**Test.** `LongBacklogTest.aBriefLackOfRoomOutOfRangeEndsWhenThereIsRoomAgain`, seen to fail. Only the tester's script covers the upgrade.

**Cost.** None.
