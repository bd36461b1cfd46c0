# Evidence storage

## Problem

A node takes 120,000 events a second in batches of about five, from 6,000 agents. Each must be synced before it is
offered to a peer, read back by number or by time, and kept in 16 bytes. Six hours is 2.6 billion events, yet memory must
stay flat and a restart must take seconds.

## Options and choices

**The sync.** Writing 7 KB and calling `fdatasync`, 1,000 times each, interleaved, on ext4 on a busy machine:

| file | median | CPU |
|---|---|---|
| growing | 0.72 ms | 0.24 ms |
| zeroed beforehand | 0.36 ms | 0.14 ms |

So journals are zeroed ahead and then reused. A reused file still holds old frames with good checksums, and an event's
text can imitate a frame. A random salt in the file's name and in each frame rules out both. With it, recovery takes any
sound frame anywhere and never has to tell a torn tail from damage in the middle.

**Compaction.** Reading the journal back would decode and encode every event again. Encoding each event twice on arrival,
once for the journal and once for its agent's block, costs 16 MiB or so of heap and makes compaction a copy. It also
serves recent reads from memory. In the wire's delta coding, blocks came to 7.7 bytes an event.

**Columns.** Kafka needed less disk than that in short runs, and so did RocksDB. Compaction now packs each block: texts
once, and each column in groups of 64 at the group's own width. The benchmark's events take 3.1 bytes, and a segment of the standard load
shrank from 12.9 MB to 6.7. It costs 36 ns for
each event and copy, on the background worker: about 0.01 cores at the standard load, and 6% of the cluster's CPU at
600,000 events a second. Rice codes might save a tenth more, on paper, for a branch on every number.

**The index.** Six hours of one stripe is 96 MB of index entries, too much for a flat heap. Left in 864 separate files,
a lookup could read them all, since a late event can be in any. Merging only the indexes, eight at a time, leaves ten
files and never rewrites evidence.

**No manifest.** Held ranges could be saved with each segment, but that file would be one more thing to damage and to keep
in step. Recovery reads all the indexes instead: 0.95 s at six hours from the page cache. That part grows with age, so a
mission of weeks needs retention, or a summary in each index.

**RocksDB** was built as [an experiment](../experiments/rocksdb-evidence/README.md), with one record for each batch and
this store's group commit. On 18 million events it took 1.52 µs of CPU an event against 0.55, and 74 µs against 8.5 to
read the latest events. It was expected to lose on disk too, and won: 6.1 bytes against 7.7, because it compresses. That
was before the columns.

With 6,000 agents and a node killed, two runs of each ([every figure](../experiments/README.md#every-run)):

| | journal | RocksDB | journal, lossy | RocksDB, lossy |
|---|---|---|---|---|
| median wait for a breach, worst rule, ms | 22; 12 | 13; 12 | 68; 61 | 69; 64 |
| CPU of the cluster, cores | 5.63; 5.28 | 5.67; 5.53 | 5.49; 5.19 | 5.82; 5.80 |
| disk for each event and copy after 60 s, bytes | 15.2; 14.7 | 14.9; 15.1 | 14.9; 14.8 | 15.0; 14.7 |
| peak memory of a node, MiB | 1,675; 1,673 | 1,802; 1,836 | 1,697; 1,694 | 1,807; 1,849 |

The journal's first run shared its cores with the host's other tenants. It stays for CPU, memory and the simulation.

## What failed

The first test against a model lost whole indexes at a power cut. The fault was the simulated disk's: one worker's folder
sync made another worker's later rename durable, without the file's content.

The goal of 0.5 µs of CPU an event is met with large commits (0.37 µs) and missed with 100 commits a second for each stripe
(0.84 µs, on a busy machine). The number of commits is what to economise.

## `StoreBenchmark` for 0.3.0

One stripe of the standard load for ten minutes: 3,000 agents, 36 million events in batches of five, a marker for each 200, and
100 commits for each second of the mission. Two runs on an 8-core AMD EPYC virtual machine. The events are synthetic (a steady
flight with noise); rougher tracks and longer texts take more disk.

| | |
|---|---|
| disk for each event, markers and indexes included | 3.1 bytes |
| CPU of the process for each event, with syncs, compaction and warm-up | 0.34 to 0.39 µs |
| heap after a collection | 58 MB |
| recovery, files in the page cache | 0.10 to 0.15 s |
| reading an agent's latest five events; any five | 3 µs; 24 µs |
| scanning an agent's last minute | 48 µs |
