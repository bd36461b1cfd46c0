# Scale

The standard load holds on three machines with one lost. **Ten times the fleet misses its target**: see below.

## Hardware and method

Virtual machines on shared AMD EPYC hosts (2.6 GHz): nodes of 4 cores and 16 GiB, load machines and the reader of 8 cores
and 32 GiB. A round trip takes 1.3 to 2.7 ms. The network is a tunnel that runs on each machine's own cores and took
0.7 to 1.1 of a node's four at ten times; the CPU figures leave it out. Machines differ in speed by up to a factor of 2.
All clocks were slewed to the reader's every 8 s, and were within 0.5 ms where sampled. Each row is one run, with seed 1.

```sh
./jigsaw generate w --preset tenfold --duration 120s --start +100s --no-trace
./jigsaw cluster init c --mission w/mission.yaml --hosts a,b,c,...
./jigsaw node c/nodes/n1                                                          # on a, and so on
./jigsaw bench --cluster c --workload w/workload.json --portion 1/12              # on each load machine
./jigsaw bench --cluster c --workload w/workload.json --reader --fault-log faults
```

Judging in parts by region was not needed. The evidence audit is what splits, by agent; the verdicts of 144 million events
are judged whole on one machine, in about two minutes. CPU includes warming up. Bytes are counted from the nodes' start, so
they include the lead-in.

## The standard load on three machines

Two load machines, 120 s. The judge passed every run. Waits are in ms; the median is for a breach's first window, by rule.

| run | commit | median | p99 | worst after the loss | late, after the replay | cores | busiest / median | bytes to the mission tier |
|---|---|---|---|---|---|---|---|---|
| no fault | A | 10 to 15 | 116 | | 1,026 | 2.61 | 1.27 | 14% |
| no fault | B | 12 to 18 | 74 | | 1,010 | 3.13 | 1.02 | 14% |
| one node lost | A | 14 to 21 | 263 | 264 | 953 | 2.63 | 1.01 | 14% |
| the same, 40 ms between nodes | A | 144 to 260 | 364 | 555 | 981 | 2.23 | 1.02 | 13% |

A is 140fcc3, and B is the build of run 5 below. The lost node was cut off in silence at 60 s, 6 s after the dark squad's
return, and came back after the end. For the last row each node delayed all that it sent by 19 ms, also to agents and the
reader, and `heartbeat_ms` was 80. Its waits are several round trips: the copy, the report, the commit, and for a budget
the inquiry.

## Many processes

| run | result |
|---|---|
| 6,000 agents in 1,002 processes: `--processes 167` on each of six load machines, 3 nodes, 60 s, commit A | Passed. Median 30 to 46 ms, p99 358 ms, 3.16 cores. The agents were the limit: their lines were 118 to 220 ms late at p99 |
| 12 nodes on one 8-core machine: `bench --nodes 12 --agents 600 --duration 60s --lead 70s --fault kill:n1@35s+10s` | Passed. p99 91 ms on few samples, 43 ms at worst around the kill, 3.64 cores, 487 MiB a node |
| the same with 3,000 agents | Failed promise 4, with waits up to 56 s. The machine was saturated, and the agents' lines were 27 s late |

An agents' process was not made smaller. Each plans the whole fleet and loads Netty, and takes about 70 MB.

## Ten times the fleet

60,000 agents and 1.2 million events a second for 120 s, from 12 or 13 load machines. No more than 29 node machines could
be had, so the runs have 24 or 27. From run 3 on, one was destroyed 59 to 95 s in.

**A run that failed the judge gives no figure.** These numbers only show what each change did. In every judged run, the
only faults listed were late Violations: all 2,304,867 verdicts were right in the end. From run 3 on every load machine's
audit was read and passed, and the destroyed node's squads had three copies again by themselves.

| run | nodes | what had changed | Violations over 5 s late, of 17,546 | median, ms | p99, s | cores | busiest / median | bytes to the mission tier |
|---|---|---|---|---|---|---|---|---|
| 1 | 24 | nothing | not judged: up to 100 elections in a shard, CPU saturated | | | | | |
| 2 | 24 | trios; heap by roster | 415 | 49 to 79 | 48 | 37.4 | 1.28 | 229% |
| 3 | 27 | triage and slices bounded | 251 | 29 to 43 | 19 | 38.1 | 1.52 | 697% |
| 4 | 27 | resends paced; `heartbeat_ms=100`; a soft heap limit of 960 MiB, by mistake | 210 | 39 to 55 | 11 | 44.3 | 1.50 | 192% |
| 5 | 27 | the soft limit follows the heap | 20 | 29 to 41 | 6.8 | 37.5 | 1.26 | 126% |
| 6 | 27 | 2222cba, with the latest work on the waits | 24 | 24 to 35 | 2.0 | 36.2 | 1.18 | 137% |

Run 6 against the targets, for what a failed run is worth:

| | target | run 6 |
|---|---|---|
| live wait, p99 | 100 ms | 2.0 s |
| worst in the 10 s after the loss | 1 s | 13.9 s. The loss came at 95 s, in the trouble described next; in run 5 it came at 59 s, and the worst was 1.2 s |
| CPU for each event | within 25% of the standard load's | 30 µs, against 26 (B) and 22 (A) |
| late wait after the replay | 2 s | 1.3 s |
| decided within 2 s | 99% | 94.9% |
| memory of a node | 2 GiB | 4.2 GiB |

The twelve slowest Violations of run 6 became provable 89 to 96 s in, just after the attack on the huge zone at 84 s. Run 5
was late at three of the same cells, and also 12 to 22 s after its cold start. Run 6 logged no shard election in the live
part, but some nodes had only 4 to 17% of their CPU idle around then. The likely cause, which no profile has confirmed: when that zone
is near its budget, the emissions of 24,000 agents all become urgent, and their trios have no room for that. The agents
were a limit too: four load machines played their lines 52 to 166 ms late at p99. One node of run 6, the destroyed one, was
an 8-core machine with four cores switched off.

### What did not scale

| found | change |
|---|---|
| Squads were mixed over all nodes, so each node had 23 partners: offers shared fewer packets, and one slow node made all others report and compare in full | Squads live in trios, on the nodes of the shard around them. A dead node's load now falls on two partners, as it does among three nodes |
| 460 MB were live in a heap of 1,280 MiB, and the collector took 0.5 to 0.9 cores | The heap is 1 MiB for each ten agents |
| For each urgent report, triage went through all uncommitted facts of the huge zone. It held the Raft thread for up to 7 s, and the next leader inherited more | It weighs at most 256 facts of a place |
| A slice of chores grew with the time since the last one, so a slow slice earned a slower one | The growth is bounded, and squads out of reach are passed over by one box |
| Each stripe resent its whole window of 2 MiB to a slow or new leader: up to 650 MB from one node in a run | 16 KiB for each acknowledgement |

Still open:

- A hot zone makes every emission in it urgent, however many agents that is.
- Bytes into the mission tier are far above the 14% of three nodes, even allowing for coverage. Most of the rest is not
  accounted for; steady samples between window ends showed about 10%.
- Coverage goes to every shard, so its cost on each shard grows with the fleet.
- One slow shard makes every stripe unsteady, and then all three replicas report. Stripes were unsteady for a sixth to
  most of the time.
- A shard's snapshot holds the Raft thread for up to 0.3 s, which is more than the default election timeout.
- An overloaded trio recovers slowly, because agents resend and what is 3 s old takes the replay lane.

## A hundred times, on paper

600,000 agents on 300 nodes, with 100 shards. A trio's evidence work stays as it is. These grow, in the order in which
they would break. The snapshot, memory and feed figures at ten times are from profiles; the rest are estimates.

| what | at ten times | at a hundred | remedy |
|---|---|---|---|
| **Coverage at a window's end.** Every shard applies an entry for every agent, within half a second, on its Raft thread | 60,000 entries, at 1 to 2 µs | about 1 s without a break, each window: elections, and a p99 of seconds | A far shard needs one line for a squad: sealed through, and a box around its reach. That is 40 times fewer |
| Coverage bytes: 3 replicas, about 20 bytes, each shard | 3 MB/s, against 12 from agents | 360 MB/s, against 120 | the same |
| A shard's snapshot, which holds all coverage | 0.3 s | 3 s | the same |
| The huge zone's proof, gathered from all its squads and sent as one record | 24,000 agents | 240,000, against a limit of about a million ranges | pages of a proof |
| Each node's copy of the roster and the coverage | 0.5 GB live | 5 GB | a node loads only its trio's agents |
| Each node follows the whole feed, for incidents | up to 0.1 core | 1 core | only the control group's nodes do |
| Pulses between all nodes, and hints from all shards | 500 packets/s into a node | 5,000 | only between nodes that share work |
| The judge, at 20 bytes an event | 3 GB for 120 s | 29 GB | judge by region |
