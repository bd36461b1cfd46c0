# A slow successor never got the lead (K152)

**Found by** `takeover/hand_back_pages_that_shard_is_away`: on two or three cores, the last stand-in offered the lead for up to 20 terms, and the shard was paged as away.

**Repeated** in the simulation, by replacing all three members with ones whose syncs are slow. With syncs of 400 ms the change never ended.

**Cause,** from a trace of the messages. MicroRaft gives up an offer after four heartbeats, 120 ms, and appends again. The successor first syncs its term and its vote. Its request then
deposes the leader, and all refuse it, as its log is behind. An old member wins, and offers again.

**Fix.** An offer stays open for up to 2 s, while the successor is heard or spoken for (`LeadOffer`). After one that runs out, commits go on for as long before the next.

| elections until the change ends; 8 to 12 seeds | syncs of 100 ms | syncs of 400 ms | pauses of up to 300 ms | syncs of 100 ms, and pauses of up to 200 |
|---|---|---|---|---|
| before | 3 to 32 | no end in 60 s | 3 to 114 | 1 to 100 |
| only a voter that waits for its candidate | 3 to 21 | no end in 60 s | 3 to 150 | 1 to 69 |
| only a `DoublingPause` between offers | no end in 30 s | no end in 30 s | 3 to 5, or no end | no end in 30 s |
| **only the open offer** | 1 | 3 | 3 to 33 | 1 to 21 |
| that, with the waiting voter | 1 | 3 | 3 to 33 | 1 to 21 |
| that, with the pause | 1 | 3 | 3 to 21, or no end | 1 to 21 |

So the pause, which was the first guess, only makes the change longer. The waiting voter was the second, and gains nothing.

**Test.** `SlowSuccessorTest`. Its first case is the table's first two columns.

**Cost.** Nothing commits while an offer is open: at most 2 s, or half a second if the successor dies just then.

**On real processes** the script paged in none of six runs before the fix, and in none of four after it, each on two cores. So those show neither the page nor its end. One of the four still reached term 28, and the script stays.

**Left.** A member whose whole process stops for over five heartbeats loses the lead, as it must, and a leaving one may then win it back. Those are the last two columns.
