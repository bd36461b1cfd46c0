# One incident had two ids

**Found by** an earlier review.

**How it showed.** Nodes named an agent's `limits` differently for good. A squad's wait changed its id.

**Cause.** The first record that a node heard gave the id, and nodes hear shards in different orders. A short wait lent its id to another shard's long one, and was then forgotten.

**Fix.** The record that was decided first gives the id, and the other id leads to it. A short wait joins no other. A node that has already paged the later id pages once more.

**Test.** `SeveralShardsTest`.
