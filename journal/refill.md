# Refilling an emptied node

Repair moved about 10 MB/s, so a month would take two days, with two copies meanwhile. A profile showed no single cause. The peer unpacked each block (13% of its samples), encoded it
again (10%), and read the agent's index list anew for each 2,048 events (14%). The receiver checked each event (7%), journaled it, and packed it again (20%). Each 4,096 events waited for a round trip and a sync.

| option | why not, or why |
|---|---|
| Larger answers only | Each event would still be decoded four times |
| Copy a peer's segments and indexes whole | A segment mixes squads, and may hold an account that was never confirmed. Its number orders accounts, and the receiver already numbers its own, since it takes live evidence. So it suits only an empty disk with the same squads as its peer, and not moves or old disks |
| Blocks through the journal | All is written twice, and live commits queue behind it |
| **Blocks as stored, straight into the next segment** | Chosen. Only this was built |

## Why it risks nothing

- The peer sends only blocks that lie wholly in its durable ranges, and are the newest account there. A block keeps its first checksum, and both sides check that.
- The receiver takes only numbers that it does not hold. They count as held once the segment and its index are synced, so a crash before that loses nothing that counted.
- Shipped blocks come first in their segment. If the same number is appended meanwhile, that account stays, the block does not count, and ordinary repair compares the two.
- No stored format changes.

## What the simulation showed

Its logs are too short for this path: none of 150 seeds took it. With small gaps cut from 256 entries to 4, and the path reached, 300 plain seeds, 200 with retention and 60 restores passed.
Of 200 with moves, 12 failed `ACKNOWLEDGED_SURVIVES`. The checker saw copies only in journals. It now also reads each new index as it is written (`SegmentTap`), and the same 200 pass, as did 600 more, and 300 more with retention.
A sabotage that counts blocks before their segment is synced got through 400 seeds, so that rests on `BlockShippingTest`.

That threshold is now a setting of the store, and seeds from 22,000,000,000 cut it to 4. `SimulationTest` demands that they reach this path.
That sabotage was tried again for a few minutes, with moves, and was again not caught.

[A month of history](month.md) has the figures.

## Many logs at once

That refill reached 42 to 64 MB/s, and 4 with many short logs. Reading the code gave four limits:

| limit | now |
|---|---|
| A request named one agent, whose blocks lie one in each segment. So each block cost a read, and often an open | It names 32 neighbours, and one read serves them all |
| A log of under 4,096 entries went event by event | Any gap of over 256 goes as blocks |
| An agent's next request waited until its last answer was in a segment | It leaves at once, and up to 16 MiB are under way |
| The segment's writer rested after each 128 KiB | With shipped blocks it syncs each MiB, and does not rest |

They were not timed apart. `ReplicationBenchmark` runs three replicas in one process, here on nine cores of a busy machine, with 4,500 agents and the standard live load.
Its blocks are 850 bytes, under half the usual size. The times include the replica's start.

| events of each agent | segments | seconds | MB/s | urgent p99 before; meanwhile, ms |
|---|---|---|---|---|
| 40,000 | 307 MB | 2.3 | 136 | 30; 21 |
| 60,000 | 462 MB | 3.2 | 146 | 89; 43 |
| 80,000 | 614 MB | 6.3 | 97 | 34; 237 |
| 60,000, once a peer read its next answer while it sent the last; a calmer moment too | 462 MB | 2.3 | 199 | 22; 67 |
| 2,500 | 18 MB | 2.3 | 8 | 28; 56 |

**So 200 MB/s was about reached once, and not on real processes.** In the run of 146 no thread was full, the profile had no part over a fifth, and the compiler took more than a core.
The short logs are half in the peers' memory, which goes event by event.

The first runs gave 4 to 5 MB/s, before and after. The benchmark has no shard, so the empty replica took its peers for stalled, and began to fold. A replica that folds takes no blocks.
