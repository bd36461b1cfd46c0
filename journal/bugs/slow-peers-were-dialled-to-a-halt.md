# Starved nodes lost their links, and breaches went unpaged (K120)

**Found by** an independent tester (a model): four regions on starved cores left 76 broken places unpaged. That history was not kept. A later run of
`tests.blackbox.regions --regions 4 --faults cut` ended without its border verdicts.

**Repeated** by moving that run's twelve nodes, its fleet and its relay onto one core for 150 s, with every route confirmed, and then giving them four. The record waited until verdicts had settled.

| code | times that a link came up while starved | pages of breaches while starved | afterwards | verdicts and owed pages |
|---|---|---|---|---|
| before | 38 | 41 | 209, within 20 s | all came, and were right |
| after | 759 | 98 | 198, within 17 s | the same |

So nothing was lost, but little moved, and a run that ends while starved reads as "never".

**Cause.** Three things fed each other.

1. After 0.8 s without a heartbeat, a node dropped all its connections to that peer, one for each topic and loop. Each then needed a new handshake.
2. Incoming handshakes ran on the heartbeats' loop, so they silenced the node for its other peers.
3. A call was given up after 3 s and made again, so behind a longer queue none ever ended.

**Fix.** A silent peer still counts as away after 0.8 s, and is dialled. But its connections stay until a new one opens. If the old heartbeats return first, only those go on which the kernel is resending.
The port has a loop of its own. A call has the 10 s that its callee allows, and another starts beside it every 3 s, so a cut heals as soon as before.

**Test.** Three in `TlsPeersTest`, one for each cause. All failed first. The black box then kept its 5 s through `narrow`, `flapping`, `pause` and `cut`.

**Cost.** One thread. Without epoll, open connections are still dropped after a silence. No test loses real packets, so the check for resending has never been seen to say yes.

**What remains.** Border verdicts still waited for the cores in that run. Twelve idle nodes fill one core, and the black box's one relay for all links got 2% of it. Over 900 calls timed out in both runs.
On two cores the old code was not ready within 180 s, and the new one only just.

**Wrong guesses.** That the routes had not been added, that a page is forgotten while its node is behind, and that the export stops at the mission's end: with the cores back, all came.

**Options.** A longer silence would slow every failover. Longer pauses between calls would slow the healing of a cut behind a proxy.
