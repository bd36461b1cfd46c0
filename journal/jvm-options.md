# The node's compiler and collector

## The problem

A node's first minute costs far more than its later ones, and the live p99 is taken from a cold start. In seconds 25 to 45
of the standard load the compiler had 0.36 cores of 3.9, and the collector 0.35.

## The compiler

Cores of the cluster over 50 s, with 3,000 agents, on noisy machines of 8 cores. Each column is one machine, and each figure
one judged run.

| options | | | | | |
|---|---|---|---|---|---|
| as before | 2.85 | 3.15 | 2.49 | 3.04 | 2.76 |
| inline less (120 bytes, 9 levels) | 2.74 | 2.80 | 2.17 | 2.65 | |
| **inline less still (70 bytes, 6 levels), and unroll less** | 2.66 | | 2.14 | 2.58 | 2.53 |
| no optimising compiler | | 3.01 | 2.16 | | |
| inline less, with the default trap limits | | | 2.38 | 2.70 | |

The chosen options gain 7 to 15% by themselves. What they cost a node that has been warm for an hour was not measured.
Raising the thresholds for the optimising compiler lost 8 to 10%, as code stays in its slow profiling form for longer.

## The collector

The standard load for 50 s with consoles, two variants at a time on 16 cores each. The host took CPU in two rounds of six,
so only the pairs compare.

| pair | cores | worst live wait, ms |
|---|---|---|
| ZGC; G1 | 4.44; 4.15 and 3.58; 3.39 | 70; 104 and 41; 39 |
| ZGC; Parallel | 3.67; 3.32 | 35; 29 |
| ZGC with its heap touched at the start; Parallel | 3.79; 3.42 and 3.53; 3.31 | 39; 40 and 41; 39 |
| ZGC with its heap touched at the start; G1 | 4.11; 4.02 | 101; 63 |

Parallel saves 6 to 10% and G1 2 to 7%. In the quietest rounds, though, the collection rule's worst wait was 12 ms under ZGC
and 22 ms under both others, and these runs were too short to meet a full collection. Waits come first, so ZGC stays.
Touching its heap gained nothing that showed, and cost 330 MiB. Generational Shenandoah took 4.9 cores in its one run.

## A wrong guess

An early profile, from an overloaded machine, showed little time in receiving, so reading routine frames on a tick was not
built. An overloaded loop never sleeps, which hides just that cost. With CPU to spare the stripes wake 11,300 times a second
and take 2.0 cores of 3.7: about 0.2 in the wait for sockets, 0.25 in reading and decrypting, 0.18 in sending and 0.15 in
syncs, with no method of ours over 3%. Each wake-up also meets cold caches. The tick, with urgent frames on the agent's
other link, and one loop for all of a small node's stripes, are the largest steps left.

## The collectors again, for 0.4.0

3,000 agents for 30 s with consoles, nodes and generator alike, on one noisy machine of 8 cores. One judged run each, in this order. Pauses
are one node's, over 23 s of the load. All but ZGC have their heap in huge pages.

| collector | cores | pauses: number; sum and worst, ms | worst live wait, ms |
|---|---|---|---|
| ZGC | 3.05 | 18; 15, 3.6 | 182 |
| generational Shenandoah | 4.24 | 8; 38, 17 | 718 |
| G1, 48 MiB young | 3.06 | 19; 402, 82 | 136 |
| Serial, 24 MiB young | 2.96 | 46; 1,237, 83 | 172 |
| **ZGC, with huge pages for code** | 2.66 | 21; 6, 2.3 | 161 |
| Parallel, 300 MiB young | 2.74 | 4; 196, 92 | 142 |
| Shenandoah | 3.58 | 13; 33, 14 | 379 |
| ZGC | 3.06 | 15; 20, 19 | 196 |

A small young generation does not give short pauses: they averaged 21 ms under G1 and 27 under Serial. The worst waits were all in or just
after the replay, and say little about the collector. ZGC stays. Its heap is shared memory, which gets huge pages only where
`shmem_enabled` allows, and these machines do not. A later pair showed no gain from huge pages beyond the noise (3.28 without; 3.22 and 3.00 with).
Promoting after one collection (`ZTenuringThreshold=1`) did not shorten a node's minor collections.

The compiler's threads are no longer at nice 5. With the cores saturated they starved, and the node stayed in slow code: after all nodes
restarted on two cores each, the last link opened at 14 s, against 11 s without it (single runs).

Signature checks take 0.05 cores of the cluster, on threads that give way to all others. The Corretto provider would halve that, for a native
library on each platform, and was not adopted.

Allocation is spread thinly. With 2,000 agents and consoles the cluster allocates 64 MB a second: stripes 35%, HTTP and its pages 30%, the shard 15%,
and no site over 7%.
