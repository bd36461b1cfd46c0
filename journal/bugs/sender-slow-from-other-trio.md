# An alert sender whose links from another trio slowed gradually paged late

**Found by** an independent tester (a model), on six nodes.

**How it showed.** Every page of the other shard was late by the links' delay, 8.2 s, while two other nodes had the Violation at once.

**Cause.** Any reply counted as hearing the shard, however old. So the sender's feed never became unavailable, and no other node took over.

**Fix.** A reply that is over 2 s old still brings its records, but is no sign of life. The fault is then handled as a cut is.

**Test.** `SlowFeedTest`, in which a delay of 600 ms must change nothing.

**Cost.** A node whose links from all of a shard's members take over 2 s calls that shard unavailable.
