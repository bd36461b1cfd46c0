# After a restore, a new breach is paged under an id that was used before

**Found by** an independent tester (a model). 0.6.0 has it too. **Open:** no code was tried.

**How it showed.** After the backup a site is broken twice, is Clear, and is broken again, which pages `X` and `X-3`. The restored cluster numbers the same history `X-2`, and its `reset` closes `X-3`.
The next breach there is paged as `X-3` again, with the same `Idempotency-Key`. A receiver that drops repeats pages nobody, and `acknowledge X-3` from the old page covers the new breach.
A receiver that goes by the last message was right throughout. In a random run the numbers fell from 16 to 7, so several returns can collide. Breaches that had returned were also resolved without their two quiet minutes.

**Cause.** News is numbered by how the feed's records came, and a replay gives fewer. The ids of the monitor's own alerts name the restore for this reason; incidents' ids do not.

| option | why not |
|---|---|
| The restore's time in the header alone | The manual tells receivers that a repeat has the same `id` and `state`, and the old page's note would still cover the breach |
| Numbers that leap at a restore, above any that can have been given | It would mend both. But every node must leap at the same record, so the tracker must know restores and the change must wait for `finalize`. There was no time to test that |

**Test.** `tests/known/takeover/new_breach_gets_old_id_after_restore.py`.
