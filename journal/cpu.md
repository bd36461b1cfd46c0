# The cluster's CPU

The target is 2 cores at the standard load. `baseline` needed 5.9 and release 0.1.0 about 3. This page has the work
outside the fold; [fold.md](fold.md) has the rest, and [docs/reference/performance.md](../docs/reference/performance.md) the final figures.

Unless a section says otherwise, a figure is from one run of the command below, on ten cores of a 32-core AMD EPYC virtual
machine, with async-profiler in each node. The judge passed each. Figures are thousandths of a core, for all three nodes.

```sh
./jigsaw bench --seed 11 --processes 3 --duration 70s --node-cpus 22-23/24-25/26-27 --swarm-cpus 28-31 \
  --jvm-option=-agentpath:/PATH/libasyncProfiler.so=start,event=cpu,interval=2ms,threads,loop=20s,file=%p-%n.collapsed
```

**Totals of different runs cannot be compared.** Builds ran on the other cores, and share the last cache. The same 600
signature checks a second took from 56 to 90. So most options were tried on one node of a run and held against the
other two, and the rest are judged by their own part of the profile.

## Up to 0.1.0

Three alternating pairs of 60 s runs on 16 cores gave 6.18, 5.34 and 5.94 cores for `baseline`, and 3.21, 3.44 and 3.07
for `9e1d97e`. Bytes into the mission tier fell from 69% to 21%.

| step | effect |
|---|---|
| Zones turn hot later, and large emissions no longer count towards that | urgent batches fell from 2,500 a second to 420 |
| Hints go only to agents in a place that has just turned hot | trying every session had cost 190 |
| One replica speaks, and steady replicas compare logs every 2 s | [report-bytes.md](report-bytes.md) |
| Flat arrays for places and fixes, a raster for polygons | not measured alone |
| An urgent report gets its own Raft entry only if it may matter | Raft threads woke 1,400 times a second, from 6,200 |
| A sighting that the squad already has is not synced at once | 28 of 206 first sightings a second were new |

## Acknowledgements

An agent in a zone sends a frame every 0.4 s, 13,900 a second in all, and each got its own acknowledgement. That cost 270,
nearly as much as reading the frames. Nobody waits for these; but a late one was how an agent noticed a dead node.

| option | result |
|---|---|
| Each within 25 ms (protocol 1) | writing to sockets took 99 on a node |
| Hold each for 1.5 s, and have agents wait longer | 50 on the next node of that run. A paused node would keep pieces for over 2 s |
| **Hold each for 1 s. A replica nudges the agents when a peer is silent or it is slow, and a ping ends the holding** | 55 to 66 a node, on a busier machine. Radio bytes for each event fell from 20.1 to 17.3 |

The same build with agents of either version, for 100 s, with one node paused for 4 s and another killed. With
version 1 the paused node also led the shard.

| | version 1 | version 2 |
|---|---|---|
| in the kernel, before the faults | 490 to 560 | 370 to 510 |
| worst wait as the pause began, ms | 104 | 172 |
| worst wait as it ended, ms | 134 | 269 |
| worst wait after the kill, ms | 189 | 107 |

The node that came back stalled again while it caught up, and its peers probably nudged every standby link a second time.
They now keep quiet about such a node for 8 s. In one later run the worst wait was 153 ms as a pause began and 58 as it
ended, 172 with a slow disk, and 319 with a node cut off.

The price: if only the path between an agent and its node fails, no replica knows, and a piece that is not urgent is
resent after 1.35 s and not 0.35. Urgent events are acknowledged and resent as before.

## Smaller steps

| step | before | after |
|---|---|---|
| A block copies a batch's bytes, and does not encode its events again | 45 ns an event and copy, at 300 events/s an agent | 7 ns, at 1,000 (neither run judged). At the standard load it gained little: the cost there is reaching the block |
| Varints of one or two bytes without a branch | decoding 31.5 ns an event, encoding 25.3, in a loop | 26.3 and 21.9 |
| Deferred events wait as bytes in one array | taking them out 35, the collector's relocation on the stripes 35 | 26 and 25 |
| A set of one range has no array | | not measured alone |
| Links are swept every 4 s and not every second | 14 | not measured alone |
| A squad's recent tallies are not dropped four times a second | 19 in tree searches | not measured alone |

## Tried or weighed, and not kept

| option | one node's figures, against its neighbours' or the run before |
|---|---|
| Generational Shenandoah, asking for huge pages | stripes 494 against about 500, and 26 s of compiling against 15 |
| The parallel collector, asking for huge pages | stripes 444 and collector 8 against 37, but it stops the node. The p99 of that run was 186 ms |
| Far less inlining and loop optimisation | 10 s of compiling against 15, and stripes 578 against about 500 |
| Somewhat less inlining | 18 s against 23 on the shard's leader, and stripes 534 against 490 |
| The compiler's usual traps. Without them it also drops some intrinsics, so each lambda is allocated by a native call | stripes 463 against 499, and 6 s more compiling. They were turned off for the [waits](waits.md), which come first |
| One trap for each method | stripes 495 against 488 |
| Collecting every 6.7 s or 8.7 s and not every 4.3, with early promotion | collector 33 or 35 against 45 or 50, but collections then start when the heap is nearly at its limit |
| Events that are no pieces wait 2.4 s on the agent and not 0.9 | 12,900 frames a second against 13,900. Most agents have a piece to send anyway |
| `O_DIRECT`, with or without `O_DSYNC`, in a C loop | 52 and 60 µs of CPU for a commit against 67 |
| Replicating lazy batches in rounds, or as one opaque block | not built. Urgent commits already carry them, and decoding is 24 |
| The JDK's AOT cache | not built. It holds profiles and no code, so the same compiling would only come sooner |

## Wrong guesses

- That syncs were the main cost. At `baseline` the journal threads had 250 and the stripes 3,350.
- That cache misses would yield to huge pages and compressed pointers. Neither collector that has them was much cheaper.
- That the compiler takes half a core. It does for the first minute. After that it takes about 100.
- That decoding took 70 ns an event. Half of that was the first touch of a new heap's pages.

## High rates

With 600 agents at 1,000 events a second, no replay, data in memory and no judge, the cluster took 1,145, or 520,000
events for each CPU-second. The stripes had 716 of it: the fold 345, decoding 58 and the store 20. Packing
[segments](evidence-storage.md) has since added 65.

## Result

**These runs miss the target.** The two builds ran at the same time, each on its own ten cores, for 100 s and with no
profiler. The later one also has the work on the fold, the reports and the shard. The signature threads took about 70 in both,
against 56 when the machine was quiet.

| | 0.1.0 | `f81539c` |
|---|---|---|
| cluster, cores, warm-up included | 2.91 | 2.54 |
| the same in the last 30 s or so | 2.50 | 2.11 |
| of which the stripes | 1.72 | 1.35 |
| disk bytes for each event and copy | 15.0 | 11.3 |
| radio bytes for each event | 19.8 | 17.2 |

## What is left

`f81539c`, 55 s to 115 s into a run of 130 s. The machine was at its slowest, with the signature threads at about 80, so
read the shares.

| work | thousandths of a core | share |
|---|---|---|
| kernel: sending, which on loopback includes delivering | 158 | 6% |
| kernel: receiving | 61 | 2% |
| kernel: sleeping, waking and the rest | 252 | 10% |
| disk: writes and syncs | 131 | 5% |
| cryptography: Ed25519 | 71 | 3% |
| cryptography: TLS and SHA-256 | 89 | 3% |
| JVM: the collector and its slow barriers | 234 | 9% |
| JVM: the compiler | 141 | 5% |
| Netty | 262 | 10% |
| ours: folding, on three replicas | 472 | 18% |
| ours: sessions, decoding, offers and receipts | 293 | 11% |
| ours: reports and the shard | 248 | 10% |
| ours: the store | 111 | 4% |
| ours: the feed and all else | 74 | 3% |

So the rest is **not** shown to be the kernel's, the disk's or the cryptography's. They have 29%, the JVM and Netty 25%,
and our code 46%, where an earlier profile found no method with 2%. The cost follows frames and not events, and appears to
be cache misses: a replica meets each agent's state cold, 0.4 s after it last saw it. Only fewer frames would change that
much, and a piece must leave its agent within 250 ms.
