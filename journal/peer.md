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

## Results

Each row is one run of the `standard` preset. The judge found no Violation missed or false in any but the last. A rule
has about 70 to 220 samples in 60 s, so its p99 is its worst sample or nearly.

| run | live wait, p99 of the worst rule, ms | late wait after the replay, ms | cores | disk, bytes an event and copy | memory of all four, MiB |
|---|---|---|---|---|---|
| 60 s, seed 1, parallelism 3 | 247 | 508 | 10.0 | 11.3 | 5,005 |
| 60 s, seed 2 | 132 | 272 | 10.6 | 11.4 | 5,208 |
| 60 s, seed 1, 12 regional gateways, parallelism 3 | 90 | 269 | 5.4 | 11.2 | 4,889 |
| 40 s, the controller's broker killed at 19 s | 2,967 in the next 10 s; 308 after its return | 3,244 | 9.1 | 11.1 | 4,328 |
| 20 s, 3 million events/s | 4,116 | 6,346 | 6.9 | 9.6 | 5,641 |
| 20 s, 6 million events/s: **failed** | 5,597, and 12 Violations not there 5 s after the end | 12,760 | 6.8 | 9.4 | 5,744 |

The 247 ms is one Violation that came during the replay; that run's next slowest took 159 ms. In the run with the kill,
the replay also fell in the 10 s after it.

**3 million events/s is a lower bound on the peer's rate.** `--rate` also multiplies the dark squad's backlog, to 12 and
24 million events. It all goes through one producer and one partition, and the generator ran 2.9 s and 11 s late at p99,
probably waiting for that producer's 32 MB buffer. The median live wait was under 180 ms in both runs, and the cluster
used 7 of the 16 cores. Larger batches and buffers, or a topic of their own for backlogs, are untried and should raise
the figure.

## Beside the final code

On 16 cores of an idle machine of the same kind, with 12 gateways, alternating with the product.
[performance-0.2.0.md](performance-0.2.0.md#beside-kafka-with-flink) has the command and the ratios. The judge passed each
run. Waits are the median and worst in ms, of first windows outside the fault.

| run | jigsaw | budget | crowding | late wait after the replay, ms | memory of all four, MiB |
|---|---|---|---|---|---|
| 60 s, seed 521 | 61, 95 | 61, 106 | 61, 88 | 154 | 4,884 |
| 60 s, 522, the controller's broker killed at 40 s | 63, 87 | 69, 84 | 63, 86 | 305 | 4,446 |
| 60 s, 523 | 52, 84 | 53, 86 | 53, 105 | 129 | 4,839 |
| 180 s, 524 | 61, 100 | 63, 95 | 63, 92 | 274 | 5,109 |

The 180 s pair was added after the short ones had been seen, because their p99 is a single sample. It ran once, later and
on another such machine.
