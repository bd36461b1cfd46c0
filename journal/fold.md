# The cost of folding

Folding was the largest single part of a node's CPU: 0.38 to 0.65 cores at the standard load, and it capped the highest
rate. The figures below are one thread's CPU for each event, decoding included, from a scratch loop that folds a
generated trace under the nodes' JVM options. The machine was busy, so they vary by about a tenth.

| events in a batch | before, ns | after, ns |
|---|---|---|
| 6 (6,000 agents, 20 events/s) | 480 to 500 | 390 to 430 |
| 37 (the same, folded every 2 s) | 250 | 240 |
| 226 (300 agents, 1,000 events/s) | 330 | 180 |

## Small batches cost twice as much

Half of a small batch's cost is reaching its agent's state. The plan had been one flat record for each agent. The table
showed a cheaper way: the two quiet replicas need nothing promptly, so they keep an agent's batches in a list and fold up
to 64 events together. The speaker still pays the full price.

## The speed check

Each fix was compared with every earlier one that still constrained it: about 15 at the standard load, and the cap of 128
at 1,000 events a second. Now one distance from a pivot passes most fixes.

- **Wrong guess: that this would help the standard load much.** It gained 10%; the profile there is cache misses, spread
  thinly.
- **Pruning later made checkpoints 2.4 times as large**, until writing one pruned first.
- **Dropping the weakest fixes at the cap could miss a breach**, as the old code did too. The newest fixes are always the
  weakest, so after a turn the corner was gone. `SpeedCheckTest`, which compares all pairs, found a breach 178 fixes late
  (seed 225). The check now keeps the outermost fix in each of 32 bearings, which bounds the loss to 0.5% of a distance.
  It then agreed with all pairs, within that bound, on 5,000 walks. It has [256](bugs/speed-check-falls-short.md) since.

## `check`

It hashed each event as it was read, which touched another agent's state for every line. Hashing a window's events
together took 7.7 million lines from 18 s to 12 s, in one run each on a busy machine.

## Lost evidence among detailed zones

With 99 aircraft blind for most of an hour over the 1,179 Swiss zones, `check` took 8 minutes, and a shard runs the same
code. The first guess was the distance to 220,000 edges. A tree over them gained only 1.5 to 5 times, with the same
distances. The real cause was that a doubt comes again in every window that it lasts. A place that was already within
reach now takes one distance, and the run takes 33 s, with 413 MB of records.
