# A refilled node paged for breaches that were long over

**Found by** an independent tester (a model).

**How it showed.** With two shards, a node that read the feed from its start paged for old breaches whose ends it had not read yet.

**Cause.** It counted as caught up when the last record of a page was recent, and that was the other shard's.

**Fix.** `FeedProgress` follows each shard.

**Test.** `FeedProgressTest`. It tests a new class, so what failed before is the tester's script.

**Cost.** After a start, a shard with no recent record holds pages back for a second.
