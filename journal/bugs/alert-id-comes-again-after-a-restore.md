# After a restore, a new breach is paged under an id that was used before

**Found by** an independent tester (a model). 0.6.0 has it too.

**How it showed.** After the backup a site is broken twice, is Clear, and is broken again, which pages `X` and `X-3`. The restored cluster numbers the same history `X-2`, and its `reset` closes `X-3`.
The next breach there is paged as `X-3` again, with the same `Idempotency-Key`. A receiver that drops repeats pages nobody, and `acknowledge X-3` from the old page covers the new breach.
A receiver that goes by the last message was right throughout. In a random run the numbers fell from 16 to 7, so several returns can collide. Breaches that had returned were also resolved without their two quiet minutes.

**Cause.** News is numbered by how the feed's records came, and a replay gives fewer. The ids of the monitor's own alerts name the restore for this reason; incidents' ids do not.

| option | why not |
|---|---|
| The restore's time in the header alone | The manual tells receivers that a repeat has the same `id` and `state`, and the old page's note would still cover the breach |
| Numbers that leap at a restore, above any that can have been given | It would mend both. But every node must leap at the same record, so the tracker must know restores and the change must wait for `finalize`. There was no time to test that |

**Fix.** Later news takes the number `max(last + 1, seconds from starts to its record's decision)`. Time does not repeat, so no node need know of a restore, and lost disks and snapshots are covered too.
Nodes change over at one record: the first that is decided 10 s after `finalize` (`TimedNews`).

That was not quite enough. The page after a note had the note's number plus one. That id could still come twice, and a note on it would no longer have covered the news, whose number is now far higher.
So an incident keeps which numbers it skipped (`News`), and such a page has the number of the first news since the note. Beyond 256 skips the older half is merged, which can cost one page for each 128 pieces of news.

Merged incidents used to add their counts up. Adding times would overflow an id's nine digits, so they take the greater. A squad's incident over several shards still adds, as it must rise with news from any shard and is not stored.

**Tests.** `TimedNewsTest`. The tester's script passed on real processes, and was then removed.

**A check that had to follow.** The regional black box failed `ended` after a take-over. The lost region had paged `X-64` just before it died, and the new epoch found that breach again as `X-75`.
It used to come to the same number, and so end the old alert by luck. What the manual promises is a `reset` 30 s after the resume, and the run had ended before that. It now waits for the `reset`, and obeys it as a receiver must.
Numbering by the record's window, and not by its decision, would have kept that luck. But late evidence has an old window, so two different pieces of it could again share a number across a restore.
