# The week's check of the heap failed now and then

**Found by** `.ci/run`. It failed once with its cause cut from the output, and then in one of 17 more runs: 43.4 MB on the last day, against a bound of 41.5, which is 5/4 of day 3's.

**What grows.** A week of 13 agents makes about 1,300 entries in the shard's log, and the first snapshot comes at 2,000 entries or 32 MiB.
So the whole log is in the heap. It is 1.3 to 1.9 MB on day 3 and 3.3 to about 6 MB on the last. Four fifths of it is recalls: on the day with a 24 h budget, one
squad's backlog runs ahead of another's, and each slice of the slower one recalls a day's totals, about 65 KB. How many slices there are
depends on the machine, and an idle one makes more. The log is bounded, so this is no growth with age.

**Change.** The check now leaves the log out, and its bound is 10/9, which allows 3.5 MB. The old bound left the rest from 3.6 to 6.3 MB, by how the log fell.
In nine runs with the new bound the rest grew by 1.1 to 2.3 MB. The product is unchanged. A first bound of 6/5 was withdrawn, since a second reader found it eased.

**A second copy.** One later reading of the last day was 5 MB high, and a heap dump seconds afterwards was not. That was the log's size, and fits `GateResponder`,
which keeps what the emptied node has fetched for 30 s. So the last reading now waits that out.

**Not traced.** In the run that failed, the rest grew by about 5 MB, and had done so by the day on which the rule ended, when no node fetched a log. That run kept no histogram.
The removed rule's totals take 2.9 MB, and were gone in every run that did. That run's last reading may have had the second copy in it. Its reading of day 5 is unexplained, and the README lists it. The test now prints the largest classes of each day.

**The same excess on day 5,** of 5.3 to 5.9 MB, came in three of five later runs, and was gone on day 6. One of those was dumped, and its byte arrays were summed by what holds them:

| more than on day 3 | MB | until |
|---|---|---|
| Entries from before the last snapshot. A follower keeps 200 in the heap, and the file that the check subtracts has none | 1.2 | the next snapshot |
| Three copies of a state that still had the removed rule's totals: the capture, the snapshot, and the shard's last saved one | 1.0 | the next capture |
| The buffer in which the largest place was encoded | 0.5 | **now freed at once** (`DeferredWriterTest`, which failed first) |
| Buffers of the journal and of peers, at their high marks | about 1.2 | they are bounded |

The rest is mostly loaded classes. None of it grows with age. So a week fails if no snapshot falls between the rule's end and the last reading, which fits the run that failed but is not proved of it.
A snapshot whenever the kept entries are large would end that, but a busy shard would then take one every 200 entries. It was not built. MicroRaft has no call that drops the kept entries sooner, and merging the copies of the state would save under 1 MB.

**The last reading now waits for a snapshot** that is later than day 5's reading. The bound and the workload are the same. A day has about 200 entries, and a snapshot needs 200 since the last
and 200 before the next multiple of 2,000, so a day can have none. In a build that was patched to take no early snapshot after one of a large state, the last day had 41.7 MB beside the log,
against a bound of 40.6. After the snapshot at entry 2,000 it had 39.2 MB. The product still keeps that memory until its next snapshot, which an idle shard takes within 17 minutes.

**A race in the test.** One run of ten failed since the node deleted a segment while the test listed its files. A file that has gone now counts for nothing.

**Wrong guesses.** That the two parts of CI shared a port. That a capture for a snapshot held the 4 MB: forcing one in the middle of the recalls changed nothing.
That being the leader did: it adds about 1 MB.

**Not chosen.** Snapshots after a few MB would hide the log from the check, and only make small clusters write more.

## It failed again, after snapshots were made rarer

A change for speed had raised a shard's entries between snapshots from 2,000 to 8,000. MicroRaft keeps a tenth of that number before each snapshot, so a follower then kept 800 entries and not 200.
That reached back to the day of the large entries. It passed twice here, and failed in CI with 39.8 MB against a bound of 39.3. The next run here failed too, with 39.5 against 38.9.

It was a real loss of a bound, and no fault of the check: no snapshot can follow another sooner than that tenth, so the limit of 32 MiB on the log was four times as loose. The number is 2,000 again, and the test is unchanged.

Six runs then passed, some with only 0.5 MB to spare. Heap dumps put up to 0.7 MB of the growth in the buffers of the journal and of peers, which stayed at their high marks. A stripe now gives those back every four seconds.
