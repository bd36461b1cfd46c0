# The check of 0.5.0

All ran on `15b85e6c`, which has the last change to the product. Independent testers (models) wrote the rigs and checkers, and ran them on `1f4ec863`. A maintainer repeated the runs.

## Clients at the standard load

Three nodes, a spare and 6,000 agents shared 11 cores. All 32,809,423 events were acknowledged, and were read back once and unchanged. The 6,740 Violations and 254,341 Clears agreed with the tester's
own oracle, no verdict went back, and every broken place paged. The checker noticed all 19 spoilt copies of the record.

| fault | worst wait of a Violation after its acknowledgement, ms | after its agent had a link, ms |
|---|---|---|
| the leader is killed | 197 | 1,414 |
| it is paused for 8 s | 1,758 | 1,765 |
| it is cut off for 8 s | 1,573 | 4,046 |
| the same outwards; inwards | 39; 65 | 100; 176 |
| it returns with an empty disk | 167 | 505 |
| a follower returns with an old disk | 307 | 451 |
| the leader's links take 350 ms | 2,446 | 2,904 |
| it is cut off and then killed | 140 | 892 |
| a node is added; the leader is drained | 166; 1,589 | 726; 2,877 |

One page came 6.1 s after the feed, under the outward cut. One acknowledgement took 7.8 s, in the drain. The step with narrow inward links was left out, since it shows a known bug.

**Not checked there:** power loss, tolerance, the exact ranges in `missing`, keys, restores, retention, proofs, MAVLink and the console.

## Upgrades

A loaded cluster of 120 agents was upgraded by the changelog's steps from each of 0.1.0, 0.2.0, 0.3.0 and 0.4.0, and that release's backup was restored. All was whole. Agents of 0.1.0 are no longer served, so that run used the new `swarm`.

## The scripts of 0.4.0's bugs

Of 139, 133 find the product right. The other six [cannot pass on a right product](checks-changed-with-the-fixes.md#testers-scripts-that-cannot-pass-on-a-right-product), and their replacements pass.
