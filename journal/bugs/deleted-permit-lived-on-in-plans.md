# A deleted permit lived on in another region's plan

**How it showed.** An independent tester (a model) deleted a permit's only row, at north's zone, with `mission apply`. A waiting plan gave the same permit at south's zone. After the plan's time, 150 of 100 read Clear in the south.

**Cause.** A permit ends when it loses its last place, and each region inferred that from its own places. South lost none, so it saw no end. The same inference was wrong the other way too: a region dropped a permit from its own plans although a neighbour still had it.

**Fix.** Every region already rehearses its share of an order, also under `--region` and also if the share is empty. Each rehearsal now says when that region has each permit, before and after the order, over all its plans (`PermitTimeline`).
The node that takes the order lays these together (`PermitEndings`).

- A permit that some region loses, at a time when no other has it, has ended. Each region whose later plan would give it gets an order of its own that takes it out.
- A permit that another region still has is named in the shares as kept. A dated deletion stores those names in its plan, so the region does not infer an end when the time comes.
- An end that was already planned is not ended again, because the author of a later plan knew of it.

**Options.**

| option | why not |
|---|---|
| Ask in the survey that comes before the shares, as first designed | The survey sees the files, and not which of their differences are the author's edits. Stale files lack a permit that somebody added since, and would have ended it in the plans while the order kept it at its place |
| Put the ended names into the shares | If north commits and south's link fails, the repeated order finds nothing left to delete, ends nothing and exits 0. So the plans are changed first. If the deletion then fails, the permit is gone from the plans alone, which excuses nobody wrongly |
| A tombstone that regions gossip | It would end a permit that a third region still lists |

**Cost.** None without a cut, unless a plan gives the permit: then one more order in that region. In a cut the deletion is carried out, the command exits 4, and `permit end` finishes it later; repeating the `apply` cannot, since its files no longer name the permit.
Another region's plans lose the permit at once, so cancelling a dated deletion does not bring it back there. A confined admin's deletion leaves plans that are not theirs. It all waits for `cluster finalize`, since a node that says nothing of its permits would seem to keep none.

**Tests.** `PermitEndingsTest` has the third region and the dated cases. `DeletedPermitTest` has the commands, on real processes.
