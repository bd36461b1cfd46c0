# Tuning the Kafka and Flink peer

The product's goal is to be twice as good as this peer, so a weak peer would prove nothing.
[Its README](../benchmarks/kafka-flink/README.md) has the command and the settings.

All figures are from 16 cores of a 32-core AMD EPYC virtual machine, generator included. Builds and tests kept the other
16 cores busy (load average 20 to 80) and shared the one ext4 disk, where a synced write took about 0.6 ms. Only a run
beside the product, on a quiet machine, gives a ratio to trust.

## Design choices

- **No watermarks.** More evidence never undoes a Violation, so `Detect` decides on arrival. Watermarks would make every
  result wait for the longest jam.
- **Many events in one record.** Kafka's cost then follows requests, and an event takes 11 bytes of disk.
- **A rehearsal** warms all four JVMs, so that no p99 is the compiler's.

## What a request costs

With a sync after every append, each produce request costs the cluster 3 to 5 ms of CPU, and a partition's appends queue
behind each other's syncs. The number of producers and their linger therefore set both the wait and the CPU.

These rows come from one run at the standard load, with a temporary patch that changed the settings every 3.7 s and timed
each record from its send to its acknowledgement. A live wait adds the linger, Flink and a second synced write.

| producers | linger, ms | partitions | acknowledged, p50 and p99, ms | cores |
|---|---|---|---|---|
| 150 | 200 | 12 | 21, 41 | 3.6 |
| 150 | 200 | 6 | 9, 27 | 4.2 |
| 150 | 150 | 12 | 7, 18 | 5.8 |
| 150 | 150 | 6 | 6, 13 | 4.9 |
| 150 | 100 | 12 | 7, 18 | 7.3 |
| 150 | 100 | 6 | 9, 30 | 7.5 |
| 150 | 60 | 12 | 13, 34 | 10.2 |
| 12 | 50 | 3 | 5, 119 | 1.9 |
| 12 | 50 | 6 | 5, 12 | 2.3 |
| 12 | 20 | 3 | 6, 11 | 3.0 |
| 12 | 20 | 6 | 6, 11 | 3.2 |
| 12 | 10 | 3 | 7, 52 | 5.2 |
| 12 | 10 | 6 | 7, 49 | 5.3 |
| 12 | 5 | 3 | 41, 68 | 5.6 |
| 12 | 5 | 6 | 40, 61 | 8.5 |
| 12 | 5 | 12 | 33, 64 | 8.4 |

An earlier sweep of 150 producers (lingers of 100, 50, 25 and 10 ms on 3 to 24 partitions) ran at a load average of 73
and with Kafka's default index interval. Every p99 was between 350 and 1,010 ms, and at 50 ms or less every median was
over 180 ms. It does not separate the load's effect from the index's.

Choice: waits come first, so the default is a linger of 70 ms on 12 partitions, just above where requests begin to queue.
One producer for each squad is the default because the targets were set against that form.

Not swept: Flink's buffer timeout (only 5 and 2 ms were run at the standard load), compression, the brokers' thread
counts and their timeouts.
