# A node that was cut off paged for all the others

**Found by** an earlier review.

**How it showed.** It sent an alert for each shard and node, though those served.

**Cause.** A lone node cannot tell a cut from the others' death, and took it for the second.

**Fix.** It sends one critical alert about itself, under the id that the others give theirs. Staying silent was no option, since it may be the last. If the others' machines refuse its calls, they are down, and it pages as before.

**Test.** `AlertSenderTest`, `SendersTest`.
