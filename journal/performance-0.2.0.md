# Performance of 0.2.0

Every figure is from a run that the [judge](../docs/internals/testing.md) passed, with the default settings: TLS, synced writes and three
copies. [testing.md](../docs/internals/testing.md) defines the waits, and [workloads.md](../docs/internals/workloads.md) the load. Unless a section says
otherwise, the hardware is an otherwise idle 32-core AMD EPYC virtual machine with one ext4 disk, which three nodes and
the generator share. Its host has other tenants. `journal/baseline.md` lists the runs.

## Against the targets

The standard load for five minutes, with a console open on each node and every alert sent to a webhook. Each node has
four cores, and the generator twelve. In the second run the shard's leader is killed for 30 s. The commit is `03ee9f2`.

```sh
./jigsaw bench --console --node-cpus 0-3/4-7/8-11 --swarm-cpus 12-23 --seed 501    # and 503
./jigsaw bench --console --node-cpus 0-3/4-7/8-11 --swarm-cpus 12-23 --seed 502 --fault kill:n1@200s+30s
```

| figure | target | seed 501 | 502, with the kill | 503 | |
|---|---|---|---|---|---|
| live wait, p99 of the worst rule, ms | 25 | 21.9 | 53.1 | 24.9 | met without a fault, barely; missed with one |
| its median for a new breach, ms | | 9 | 10 | 10 | |
| live wait in the 10 s after the kill, p99 and worst, ms | 500, 1,000 | | 383, 424 | | met; other faults are in `journal/fault-runs.md` |
| the same after the node's return, worst, ms | 1,000 | | 28 | | met |
| live wait during a squad's replay, worst of about eight, ms | twice the normal | 12 | 171 | 103 | missed in two runs |
| late wait after those 480,000 events, s | 2 | 0.55 | 0.67 | 0.99 | met |
| decided within 2 s, % of the ideal's | 99 | 99.3 | 99.5 | 99.5 | met |
| CPU of the cluster, warm-up included, cores | 2 | 2.76 | 3.08 | 2.89 | missed |
| bytes into the mission tier, % | 2 | 5.3 | 7.1 | 5.4 | missed |
| disk for each event and copy, bytes | 16 | 6.7 | 6.7 | 6.7 | met |
| radio for each event, bytes | 30 | 15.4 | 15.8 | 15.5 | met |
| peak memory of a node, MiB | 2,048 | 1,394 | 1,410 | 1,411 | met |
| the killed node serves again, from its log's first line, s | | | 2.8 | | |

The other targets need other loads.

| figure | target | measured | |
|---|---|---|---|
| late wait after a region's 6 million events | 10 s | 6.2, 5.4 and 5.7 s. No late Violation took over 1.9 s | met |
| live wait during that replay, p99 | twice the normal | 103, 82 and 111 ms | missed |
| highest rate on 16 cores, generator included | 6 million events/s | 1.8 million in 50 ms bursts, three runs of three; worst live wait 101 to 142 ms | missed |
| events for each CPU-second at that rate | 750,000 | 259,000 to 274,000 | missed |
| restart with six hours of history | 10 s | [2.9 to 3.0 s](#with-age), with 6,000 agents at 1/200 of the standard rate and an idle cluster | met at that rate |
| three times capacity for 60 s | nothing lost, memory bounded, no squad starved | 1,500 agents at about four times capacity: nothing lost, 1.4 GiB a node, and no squad went over 6.3 s without an acknowledgement | met at that size |
| ten times the fleet: live p99; worst after a loss | 100 ms; 1 s | 963 ms; 3.7 s. One run, on 27 machines of 4 cores at `a874ccc`: 33.2 cores and 1,692 MiB a node | missed |

```sh
./jigsaw bench --preset region-replay --duration 60s --lead 42s --node-cpus 0-3/4-7/8-11 --swarm-cpus 12-23 --seed 511   # to 513
taskset -c 0-15 ./jigsaw bench --rate 300 --duration 30s --processes 2 --lead 24s --seed 531                             # to 533
```

From 100 events a second, the generator hands each agent 50 ms of its log at once. That delay counts in the waits, and
the bursts make the generator cheaper. At 1.8 million it was also 0.5 to 1.4 s late at p99. With `--rate 400`, 2.4
million, the judge failed the run for late Violations. A smaller fleet, 2,400 agents at 1,000 events a second,
passed once (`journal/generator.md`) at that total.
`journal/replay.md` has the overload runs, and
`journal/scale.md` the commands and hardware for ten times the fleet.

## Why the misses

| miss | cause |
|---|---|
| live p99 with a kill | One window's start took 53 ms, and its Violations are over 1% of the samples. It came exactly 10 s after the node's return, so it counts as calm. It was not traced |
| live waits in a squad's replay | Three Violations in the two runs took 82 to 171 ms, all as the backlog arrived. They were not traced |
| live waits in a region's replay | The median rises too, to as much as 51 ms. The nodes take in 6 million events and 500 agents' handshakes within 6 s, on the threads that live events use |
| CPU | The cost follows frames, not events: an agent in a zone must send every 250 ms, and three replicas meet its state cold. The kernel, disk and cryptography have 29%, the JVM and Netty 25%, and the product's code 46% (profile (`journal/cpu.md`)) |
| rate | In a profiled run each node's two stripe threads were 90% busy, over half of that in the fold, which all three replicas do. The generator takes four of the 16 cores |
| bytes | Totals must leave within 250 ms, and their batches are 2.7%. Urgent reports, which keep the waits short, are 1.8%, and coverage 0.7% |
| ten times | After a cold start or a partner's loss a node has next to no idle CPU, and the test network's tunnel takes about a quarter of it. The generator was also 114 ms late at p99 |

## Beside Kafka with Flink

The peer (`benchmarks/kafka-flink/README.md`) runs in its strongest form, with 12 gateways in place of 6,000
connections. It gives Violations only, with no TLS, signatures or console. A rehearsal warms it up, while the product
starts cold and compiles for most of a minute. The two alternated on the same 16 cores, generator included, at `d8c4ec8`.

```sh
taskset -c 0-15 ./jigsaw bench --duration 60s --processes 3 --console --seed 521    # 522: --fault kill:n1@40s+10s
benchmarks/kafka-flink/run --duration 60s --cpus 0-15 --producers 12 --partitions 3 --linger-ms 20 \
  --buffer-timeout-ms 2 --seed 521                                                  # 522: --kill 40s --down-for 10s
```

Seed 524 has `--duration 180s`.

| product / peer | seed 521, 60 s | 522, 60 s, the leader killed | 523, 60 s | 524, 180 s | peer ÷ product |
|---|---|---|---|---|---|
| median wait for a new breach, worst rule, ms | 11 / 61 | 11 / 69 | 15 / 54 | 10 / 63 | 5.5, 6.3, 3.6, 6.3 |
| live p99, worst rule, ms | 161 / 106 | 23 / 87 | 106 / 105 | 24 / 92 | 0.7, 3.7, 1.0, 3.9 |
| worst wait after the kill, ms | | 473 / 2,030 | | | 4.3 |
| worst late Violation after a jam, ms | 351 / 154 | 321 / 1,759 | 350 / 129 | 479 / 274 | 0.4, 5.5, 0.4, 0.6 |
| cores | 3.66 / 3.60 | 4.56 / 3.97 | 4.01 / 3.41 | 3.23 / 3.61 | 1.0, 0.9, 0.9, 1.1 |
| disk for each event and copy, bytes | 14.0 / 11.1 | 12.0 / 11.2 | 13.9 / 11.1 | 8.3 / 11.8 | 0.8, 0.9, 0.8, 1.4 |

In 60 s a rule has about 65 new breaches, so its p99 is its one worst wait. The host took CPU during the pair of seed 523.
The peer's disk counts only its log segments; the product's includes fixed files, which weigh less in a longer run.
In a separate run (`journal/peer.md`) the peer held 3 million events a second, at 435,000 for each CPU-second.

So the product is over twice as good in the median wait and through a kill. Its p99 is so in two pairs of four,
the long one among them, and is no better in the other two. It is not twice as good in late waits, CPU, rate or disk.

## Against `baseline`

The tag `baseline` alternated with the 60 s runs above, on the same cores and seeds. It has no `--console`.

| seeds 521, 522, 523 | `baseline` | `d8c4ec8` | `baseline` ÷ now, of the medians |
|---|---|---|---|
| live p99, worst rule, ms | 274, 321, 277 | above | 2.6 |
| worst wait after the kill, ms | 486 | above | 1.0 |
| cores | 6.11, 6.23, 6.12 | above | 1.5 |
| disk for each event and copy, bytes | 16.9, 15.0, 16.5 | above | 1.2 |
| late wait after a squad's replay, s | 1.16, 1.22, 1.54 | 0.89, 0.80, 0.85 | 1.4 |
| bytes into the mission tier, lead-in included, % | 73, 65, 73 | 8.2, 12.4, 7.8 | 8.9 |
| radio for each event, bytes | 23.3, 24.1, 23.2 | 17.8, 19.2, 18.1 | 1.3 |
| peak memory of a node, MiB | 1,456, 1,202, 1,396 | 1,489, 1,539, 1,531 | 0.9 |

Part of the gain in waits is the generator's: at p99 it was 101 to 152 ms late at `baseline`, and is 5 to 10 ms late now.
`baseline` counts bytes from the nodes' start, so that row does too; the first table counts only the live part.

## On separate machines

The standard load on three virtual machines of 4 cores, 2 to 3.5 ms apart, with two load machines and a reader, [run like
this](../docs/internals/testing.md#on-other-machines). Each row is one run of seed 1. The network is a tunnel on the machines' own cores,
which the CPU leaves out, and machines differ in speed by up to a factor of 2. `journal/fault-runs.md`
has more faults.

| run | length | live p99, ms | worst after the loss, ms | cores | busiest ÷ median node |
|---|---|---|---|---|---|
| no fault | 120 s | 40 | | 2.55 | 1.15 |
| the leader's machine destroyed; two nodes carry the load for 60 s, until a spare takes over | 210 s | 155 | 441 | 2.72, without the spare | 1.27 |
| 40 ms between nodes, and the leader lost at 60 s | 120 s | 373 | **1,398** | 2.50 | 1.08 |
| agents in 1,002 processes, which were the limit; code from before 0.1.0 | 60 s | 358 | | 3.16 | |

With no fault the median wait for a breach is 10 to 15 ms. For the 40 ms, each node delayed all that it sent by 19 ms, also
to agents and the reader. The median is then 152 to 269 ms, and one of the 334 waits after the loss missed the target of 1 s.

## With age

One run at `9820892`, on 20 cores: 6 h 10 min of history for 6,000 agents and all 3,440 places, at 0.1 events a second
each. That is 13.4 million events, 7.6 million verdicts and 1.7 GB a node.

```sh
./jigsaw bench --preset long --agents 6000 --rate 0.1 --duration 370m --seed 6 --keep DIR
```

A node's live heap was 186 to 206 MB through the first three hours. It grew to 302 MB while a squad was dark for 2.5 h, so
it is not flat while windows stay open. The peak resident size was 1.6 GiB. The timings are from the idle cluster
afterwards, and include the command's start of 0.3 s.

| command | s |
|---|---|
| a killed node serves again; all three from stopped | 2.9 to 3.0; 4.0 |
| `status` | 1.2 |
| `verdicts`: one place; all; `--rollup` | 1.2; 1.5; 1.5 |
| `evidence`: one agent; all 13.4 million events | 1.2; 15.7 |
| `watch --from-start`, 3.3 million records | 27 |
