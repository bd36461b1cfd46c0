# Short blinds filled every heap

**Found by** an independent tester (a model), with `sizes/short_blinds_fill_the_heap`: 40 robots with 60 blinds each, among 2,000 sites with a lookback of six hours.

**Cause.** Each place kept a spell for each blind and concern, for the whole lookback, and each of their lifts until it was sealed. Every report then looked through all those lifts.

**Fix.** Once a place has its share of spells, further blinds are kept once, for the shard (`BlindBundles`), with their lifts. One agent's blinds within one lookback run into each other at any place,
so a place needs one spell for them: from the first instant in doubt there to the last. When a lift counts, it works both ends out again. For open windows that waits for the place's turn.
`at_risk` is no longer searched window by window where the blockers could break the rule with no known piece.

**Tests.** `BlindBundlesTest` gives the same random logs to a shard with bundles and one without, and compares every window. `LongHistoryTest` bounds the state.
The simulation's fleets are too small to make bundles. With `MOST_DOUBTS_APART` set to 0, 143 of 144 seeds of five scenarios passed; the other failed in a call between regions.

**Measured** once each, with three nodes on four shared cores. The script's worst wait was 1.1 s, and its sites were decided after a minute. With a `recovered` for each blind it was 4.7 s, and all were Clear after 80 s.
After a restart of all nodes, on busier cores, the first Violation took 21 s.

**Cost.** An Unknown may name an agent's blinds from one that has already lapsed. A shard remembers 65,536 bundled blinds; for older ones a recovery must span the bundle.
Bundles are stored only after `cluster finalize`. Before that only a backlog's blinds are bundled, and they lose their lifts.

| option that lost | why |
|---|---|
| Join old spells at each place, and drop their lifts | Built first. It changed answers, and on a second run two of three nodes still ran out of memory |
| Join only once the lifts have counted | Built. A backlog's coverage comes after all its doubts |
| Hold a backlog's doubts until it is sealed | All the work then falls into one entry |
| Places store nothing and look all blinds up | Each window would cost blinds times places |
| Keep only blinds that cover the rest, and the others in reserve | If the reserve is lost, as in the old format, a lift gives a false Clear. A spell from first to last is safe by itself |
| Keep bundles in memory before they can be stored | A restored member would decide otherwise than its leader, again and again |
| Number the bundles | Archived spells come from any leader, so the id is a digest of the blinds |

**Tried for the forgotten bundles, and undone.** Each place kept its blinds' exact times, and not just the first and the last. `ForgottenBlindsTest` then passed. But 2,000 blinds near 2,000 sites took 25.6 s in place of 3.0 s,
and the saved state was 9.3 MB in place of 1.3 MB. That is blinds times places again, which stalled the shard. A fix must put forgotten bundles in the archive, and recall them for a lift.
