# Scale

The standard load holds on three machines with one lost. At ten times the fleet the judge passes the run and
memory is within its target, but **the waits miss theirs by a factor of five or more**. [0.4.0](#040) has the latest runs, and the
sections after it are older.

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
are judged whole on one machine, in about two minutes. CPU includes warming up. For the standard load, bytes are counted
from the nodes' start, so they include the lead-in.

## 0.4.0

The machines are as above, with clocks slewed every 2 s and within 0.5 ms where sampled. At the standard load's share a node's
tunnel took a whole core, about as much as the node, and the host took up to half a core more. Every run is listed, and commits are as of each run. No finished
judgement found a wrong or missing verdict, and no finished audit a lost event.

### Ten times the fleet on 30 machines

**The judge passes, and both targets for the waits are missed:** 50 ms at p99, and 1 s after a loss. Fifteen load machines played the
agents. Runs 1 to 3 lasted 300 s on 3f609149, with the default configuration and seeds 1 to 3. At 235 s the machine of shard 5's leader
was destroyed; under seed 1 that shard seems to have the huge zone. Each load machine's audit passed. Waits are in ms, for the worst rule.

| | trial: ab9d4ded, 150 s, traced and profiled | run 1 | run 2 | run 3 |
|---|---|---|---|---|
| judge | passed | passed | passed | passed |
| median | 26 | 28 | 29 | 33 |
| p99, outside the 10 s after the loss | 449 | **265** | **334** | **391** |
| worst in those 10 s | 2,146 | **1,957** | 602 | **1,139** |
| worst later, with the node still gone | 1,947 | **1,041** | **2,102** | **1,356** |
| p99 of new breaches before the loss: a window's first 2 s; its rest | | 291; 101 | 421; 127 | 501; 92 |
| cores, without the tunnels | 32.9 | 31.7 | 31.3 | 32.2 |
| memory of a node, MiB | 1,786 | 1,766 | 1,792 | 1,789 |
| bytes into the mission tier | 8.2% | 7.6% | 7.8% | 7.9% |
| lateness of the agents' lines, p99 on the worst load machine | 36 | 27 | 55 | 8 |

A first trial, of 120 s on 5496da2e with 20 load machines, passed its audits and was never judged to the end.

The trial's median of about 22 ms for a new breach was 1 on the agent, 3 to the replica, 6 until it was durable and folded, 2 to the leader, 4 to commit and 3 in the feed.
A round trip took 2 to 3 ms, so the median is mostly the network's. The slow waits have three causes, and none is cured:

1. **A window's start.** A node is left with a fifth to a half of a core idle. In the first trial an urgent batch then took 30 ms at the median to become durable
   and folded, and 110 at the 90th percentile, against 7 and 20 later in the window. It probably waits behind markers on the replication stream. That
   stage's p99 went from 38 ms in one trio to over 240 in others with like loads, so the machines' speed decides much.
2. **A late takeover.** In run 1 both survivors gave up on one of the dead node's stripes only after 2.3 s, and on the other after 0.2 s. That fits
   the 2 s that `PeerHealth` allows when either side has a lag, which hold even after the connection is gone. It was left, because a starved restart needs that allowance.
3. **The slower survivor.** With a node gone, every copy and commit waits for it. In the trial that one saturated for 30 s, and urgent batches
   tripled as hints stayed up. In run 3 a survivor ran five full collections in the 32 s after the loss.

With 60,000 agents the warm-up's rehearsal also fills the heap: one node's log had stalls of up to 265 ms then, before the live part.

Fewer machines were not tried, since 30 miss the targets. No shard's thread is near its limit: the busiest leader's took a third of a core. What every node
does for the whole fleet is 0.1 cores here (incidents, the feed, pulses), and would be about one at a hundred times. With the roster's part of the heap, that
now looks as near a limit as the huge zone's shard, whose totals are still not summed on the way up. Both are estimates.

### All three nodes lose power twice

The standard load, seed 1, 160 s. Power is lost at 80 and 94 s, the nodes start at 83 and 104 s, and promise 4 is suspended for 56 s.
So nothing may be late from 37 s after the last start. "Taken" is the share of each core that a real-time busy loop had.

| commit | taken | judge | the backlog's last Violation, s after the start | note |
|---|---|---|---|---|
| 6bf28838 | 0% | passed | | the faults came 5 s early, by mistake |
| fcedb035 | 0% | passed | | |
| 28a07c76 | 0% | passed | 28 | |
| 6bf28838 | 30% | **failed**: 535 late | | 3 s early |
| fcedb035 | 30% | **failed**: 424 late | | profiled. No node could yet answer the audits |
| 5a95b51f | 30% | **failed**: 424 late | | |
| ca9db640 | 30% | **failed**: 33 late; 159 on other machines | 44; 50 | two loops ended, see below |
| ca9db640 | 30% | **failed**: 254; 165 | 62; 50 | signatures at nearly normal priority |
| 28a07c76 | 30% | **failed**: 14 late | 39 | the class archive is synced |

Two further starts were lost to mistakes in the scripts.

With 30% taken a node gets 1.8 cores, and its stripes 0.5 of them: they waited for a core three times as long as they ran. The compilers
took 0.4 to 0.6, the collector 0.3, the shard 0.25 and handshakes 0.3. Duplicates no longer mattered.

| found | what came of it |
|---|---|
| Equally starved nodes took over each other's squads, 91 times on one node, because a slow shard seemed not to answer the other | Ended in 4ed15aeb |
| The slowest node's handshakes timed out and were done again, for 50 s | The same |
| The class archive was not synced. The power cut damaged it, and each node wrote it again while it caught up | It is synced |
| The last late Violations were crowdings, so the checks of markers seemed to starve at their low priority | A wrong guess: raising it gained nothing |

### Changes while evidence expires

**Nothing of the standard load can expire in a run of minutes.** Its collection rule looks back six hours, and its jams last up to
ten minutes. So runs 2 to 4 shorten that lookback to a minute, and run 4 also cuts jams to 20 s, but for the dark squad's. Their audit
takes an event that is reported as expired for stored. Retention is 20 s, and the mission change adds a tenth more places.

| run | commit | evidence expired | worst live wait, ms: `mission apply` | `cluster add` | `cluster drain` of the leader |
|---|---|---|---|---|---|
| 1 | 6bf28838 | never | 683 | 35 | 356 |
| 2 | 5b92a0a2 | from the add on | **1,363** | 212 | 279 |
| 3, seed 2 | 5b92a0a2 | only at the end | 502 | 91 | **2,612** |
| 4 | 5a95b51f | from 25 s before the change on; 7.8 million events | 400 | 112 | 275 |

The judge and the audits passed all of them. The target is 1 s.

- Run 2's machines were slow: its median was 51 ms in calm, against 18 to 20. Each stripe carried all its folds over to the new mission
  at once, which took up to 0.3 s. One node took that for silence and took squads over, while all three folded the past for the new places.
- Run 3's slowest wait came late in the drain, and its logs were not kept. **Its cause is not known.**
- Expiry cost each node about 0.15 cores with so short a retention.

### The judge at ten times

It had come to cost the product of verdicts and agents, since under a tolerance each agent has a loss after its last fix. The first
run was given up after 12 minutes. Also, all zones fell to one thread. Both are fixed, and a run of five minutes is judged in about eight, on 8 cores with a heap of 29 GiB.

## The standard load on three machines

Two load machines, 120 s. The judge passed every run. Waits are in ms; the median is for a breach's first window, by rule.

| run | commit | median | p99 | worst after the loss | late, after the replay | cores | busiest / median | bytes to the mission tier |
|---|---|---|---|---|---|---|---|---|
| no fault | A | 10 to 15 | 116 | | 1,026 | 2.61 | 1.27 | 14% |
| no fault | B | 12 to 18 | 74 | | 1,010 | 3.13 | 1.02 | 14% |
| one node lost | A | 14 to 21 | 263 | 264 | 953 | 2.63 | 1.01 | 14% |
| the same, 40 ms between nodes | A | 144 to 260 | 364 | 555 | 981 | 2.23 | 1.02 | 13% |

A is 140fcc3, and B is the build of run 5 below; both are older than release 0.1.0. The lost node was cut off in silence at 60 s, 6 s after the dark squad's
return, and came back after the end. For the last row each node delayed all that it sent by 19 ms, also to agents and the
reader, and `heartbeat_ms` was 80. Its waits are several round trips: the copy, the report, the commit, and for a budget
the inquiry.

## Faults and changes at the standard load

Three nodes, two load machines and the reader, with the default configuration. Clocks were slewed every 5 s, by up to 3 ms. Runs 1 to 4
are of 8c9810d, run 5 of 8c50eec, and runs 6 to 8 of d8c4ec8 with the fix to `prove` below. No run
is left out. [fault-runs.md](fault-runs.md#on-separate-machines) has the waits. Times are seconds into the live part,
and "the leader" is the shard's at that moment.

| run | length | schedule | events | verdicts | cores | judge and both audits |
|---|---|---|---|---|---|---|
| 1 | 120 | no fault | 14,849,704 | 230,480 | 2.55 | passed |
| 2 | 170 | the leader loses power at 30 and starts at 42; all lose power at 121 and start at 126, with promise 4 suspended for 35 s | 20,836,384 | 240,800 | 3.78 | passed |
| 3 | 200 | the leader is cut off at 28, mute at 62 and deaf at 107, for 10 s each; its disk is slow from 146 to 166 | 24,428,614 | 247,680 | 2.86 | passed |
| 4 | 150 | `mission apply` at 20, in force from 40; a backup at 45; a node added at 65; the leader drained at 90 | 18,441,926 | 237,360 | 2.94 | passed |
| 5 | 120 | 40 ms between nodes; the leader is cut off from 60 until after the end | 14,849,704 | 230,480 | 2.50 | passed |
| 6 | 210 | a spare from the start; the leader's machine is destroyed at 88 | 25,625,680 | 251,120 | 2.72 | passed |
| 7 | 160 | all lose power at 80 and 94, and start at 83 and 104, with promise 4 suspended for 56 s | 19,639,127 | 240,800 | 4.79 | **failed**: 440 late Violations, up to 79 s. The audits passed |
| 8 | 160 | run 7 under the profiler, to find the cause | 19,639,127 | 240,800 | 4.79 | **failed**: 657 late Violations, up to 84 s. The audits passed |

The CPU of runs 4 and 6 leaves out the added node, and the judge of run 4 knows only the first mission's places.

- Release 0.1.0 took 2.4 s for a cut, 4.0 s for a one-way partition and 1.4 s for a slow disk on such machines. It failed
  the judge when all lost power twice in 14 s, with waits of up to 79 s. It passed a disk filled to the last byte, in
  239 ms, which was not repeated.
- Run 2 had little to spare: a Violation that was 23 s late came out 30 s after the start. Agents had been acknowledged
  in full about 10 s before that.
- Runs 7 and 8 show that the remedies in [replay.md](replay.md#a-restart-of-the-whole-cluster) are not enough here: 0.1.0
  took as long. The machines were 80 to 90% busy, and their host took another 9%. For 30 s the cluster acknowledged about
  1.25 times the live rate, and over twice that only in the last 10 s. In run 8, 14 to 34 s after the start, a node's four
  cores went to its stripes (0.7 to 0.8), the optimising compiler (up to 0.7), the network's tunnel (0.7), the collector
  (0.3 to 0.5) and the shard (0.3). No one method stood out in the stripes. So the likely cause is cold code on a machine with
  no core to spare; nothing was tried against it.
- Run 5 missed the target of 1 s. The new leader was elected 0.5 s after the cut, and a crowding Violation takes 0.3 s
  there without a fault. The rest of the 1.4 s was not traced.
- With no fault, `jigsaw_squads_short_of_copies` showed 1 to 4 for a few seconds at a time in run 6.

### The operations page

It was followed on 8c50eec with an operator's machine, five node machines and five robots: deployment, metrics, retention,
enrolment, key rotation and revocation, new tokens and a new certificate, add, rebalance, drain, revoke, a rolling restart,
a lost disk, and a backup restored on two of three nodes. Files went by HTTP in place of `scp`, and a restart was a kill
and the unit's command. Every procedure worked, and the restored cluster gave the same verdicts. It found:

| finding | remedy |
|---|---|
| After `agent reenrol`, `prove` of an earlier Violation ended in an internal error: it was given the agent's latest log | `/v1/log` takes `log` |
| A robot that ran on while it was enrolled again got a `limits` Violation | The page says to stop it first |
| `prove` rightly refuses an expired Clear of agents since declared lost, but says "not yet" in place of "expired" | [not reproduced since](reports-that-break-no-promise.md) |

## Many processes

| run | result |
|---|---|
| 6,000 agents in 1,002 processes: `--processes 167` on each of six load machines, 3 nodes, 60 s, commit A | Passed. Median 30 to 46 ms, p99 358 ms, 3.16 cores. The agents were the limit: their lines were 118 to 220 ms late at p99 |
| 12 nodes on one 8-core machine: `bench --nodes 12 --agents 600 --duration 60s --lead 70s --fault kill:n1@35s+10s` | Passed. p99 91 ms on few samples, 43 ms at worst around the kill, 3.64 cores, 487 MiB a node |
| the same with 3,000 agents | Failed promise 4, with waits up to 56 s. The machine was saturated, and the agents' lines were 27 s late |

An agents' process was not made smaller. Each plans the whole fleet and loads Netty, and takes about 70 MB.

## Ten times the fleet

60,000 agents and 1.2 million events a second for 120 s, from 12 or 13 load machines, on 24 or 27 nodes. From run 3 on,
one node was destroyed 59 to 95 s in, and every load machine's audit passed. Runs 8 and 9 are the only ones that the judge
passed. Run 9 has the default configuration, at a874ccc.

| | target | run 9 | run 8: a heap of 4,000 MiB |
|---|---|---|---|
| live wait, median by rule | | 21 to 33 ms | 30 to 45 ms |
| live wait, p99 of the worst rule | 100 ms | 963 ms | 825 ms |
| worst in the 10 s after the loss | 1 s | 3.7 s; lost at 84 s, as the huge zone was attacked | 464 ms; lost at 62 s |
| CPU | | 33.2 cores, 28 µs an event | 34.0 cores |
| busiest node against the median | | 1.29 | 1.38 |
| bytes into the mission tier | 2% | 9.4% | 8.0% |
| late wait after the replay | 2 s | 2.1 s | 2.8 s |
| decided within 2 s | 99% | 94.1% | 96.1% |
| memory of a node | 2 GiB | 1,692 MiB | 3,009 MiB |
| lateness of the agents' lines, p99 on the worst load machine | | 114 ms | 381 ms |

The target for CPU is within 25% of the standard load's for each event. This build was not run at the standard load on
these machines in the same series; the older builds above took 22 and 26 µs.

**The pass is narrow.** It is one run of each configuration, and run 7, with the same heap as run 9, failed. The late
Violations of run 7 came while a node had only 3 to 6% of its CPU idle: 24 to 36 s after the cold start, and after the loss
of its partner. The host then took 8 to 15% of the machine, the kernel and the tunnel about 30%, and after the cold start the compiler about
half a core. Its two stripes ran about half of the time or less. In run 9 the survivor again had 3% idle when the slowest
Violations came.

**A run that failed the judge gives no figure.** These numbers only show what each change did. In every judged run, the
only faults listed were late Violations: all 2,304,867 verdicts were right in the end. Bytes are counted from the nodes'
start, so they include the lead-in.

| run | nodes | what had changed | Violations over 5 s late, of 17,546 | median, ms | p99, s | cores | busiest / median | bytes to the mission tier |
|---|---|---|---|---|---|---|---|---|
| 1 | 24 | nothing | not judged: up to 100 elections in a shard, CPU saturated | | | | | |
| 2 | 24 | trios; heap by roster | 415 | 49 to 79 | 48 | 37.4 | 1.28 | 229% |
| 3 | 27 | triage and slices bounded | 251 | 29 to 43 | 19 | 38.1 | 1.52 | 697% |
| 4 | 27 | resends paced; `heartbeat_ms=100`; a soft heap limit of 960 MiB, by mistake | 210 | 39 to 55 | 11 | 44.3 | 1.50 | 192% |
| 5 | 27 | the soft limit follows the heap | 20 | 29 to 41 | 6.8 | 37.5 | 1.26 | 126% |
| 6 | 27 | 2222cba, with the latest work on the waits; 4.2 GiB a node | 24 | 24 to 35 | 2.0 | 36.2 | 1.18 | 137% |
| 7 | 27 | b52f438: outlines, vouches, no hints for the huge zone, a heap of 1,490 MiB; a profiler on nine nodes | 5 | 21 to 33 | 1.8 | 31.7 | 1.46 | 15% |
| 8 | 27 | hiccups send no coverage; no profiler; a heap of 4,000 MiB | 0 | 30 to 45 | 0.8 | 34.0 | 1.38 | 14% |
| 9 | 27 | the default heap again | 0 | 21 to 33 | 1.0 | 33.2 | 1.29 | 15% |

### The huge zone

The twelve slowest Violations of run 6 became provable just after the attack on the huge zone. A zone that was broken
stayed hot to the end of that window, for the sake of the unsettled one before it. So for 6 s every emission of 24,000
agents had its own syncs and three reports.

| option | why not, or why |
|---|---|
| Share out the room among squads and agents | A share helps while there is room. The last piece comes when there is none, and then every agent is urgent again |
| Hint the agents, but batch in the squads | By estimate 70% more batches, on nodes with a third of their CPU idle |
| Report every 50 ms instead of 175 near such a zone | By estimate 60 ms off one verdict, for 3.5 times the totals on the busiest shard |
| **No hints for a zone of over 1,000 agents, and none 1 s after any zone is broken** | Chosen, and the only one built. Large emissions stay urgent |

The price shows at a tenth of the size (`bench --preset tenfold --agents 6000 --duration 60s`, one run each, the second
limited by the generator). The huge zone's own Violation took 199 ms instead of 37. Two other Violations within half a
second of it had taken 206 and 81 ms, and now none near it took over 22 ms. In run 8 none of the twelve slowest
Violations came in the 20 s after the attack.

### What did not scale

| found | change |
|---|---|
| Squads were mixed over all nodes, so each node had 23 partners: offers shared fewer packets, and one slow node made all others report and compare in full | Squads live in trios, on the nodes of the shard around them. A dead node's load now falls on two partners, as it does among three nodes |
| 460 MB were live in a heap of 1,280 MiB, and the collector took 0.5 to 0.9 cores | The heap is 1 MiB for each ten agents |
| For each urgent report, triage went through all uncommitted facts of the huge zone. It held the Raft thread for up to 7 s, and the next leader inherited more | It weighs at most 256 facts of a place |
| A slice of chores grew with the time since the last one, so a slow slice earned a slower one | The growth is bounded, and squads out of reach are passed over by one box |
| Each stripe resent its whole window of 2 MiB to a slow or new leader: up to 650 MB from one node in a run | 16 KiB for each acknowledgement |
| Every shard got every agent's coverage from three replicas | Far shards get an outline, and only the speaker sends ([coverage.md](coverage.md)) |
| Each of 1,800 replicas answered the huge zone's inquiry, and again at each retry | Speakers answer first, and a retry goes to the squads that have not |
| One slow shard made every stripe unsteady, and then all three replicas reported all | A report of mere coverage, or to a shard that still acknowledges, has 1 s. A hiccup sends facts but no coverage |
| The heap grew with the fleet, though the roster's part is under 200 MB | It follows the node's share of the agents: 1,490 MiB instead of 6,000. The collector then runs every 3 s, for about half a second |
| Replacing a node changed the configuration dozens of times, and each time every request rebuilt the roster's names. In run 7 several shards lost their leader over it | They are built once for each mission version. No group elected a leader during run 9's replacement |

Still open:

- The waits. Nodes have a third of their CPU idle on average, and next to none after a cold start or a partner's loss,
  when thousands of agents also call a new standby.
- Stripes are still unsteady for a tenth of the time, mostly after a window's end. Where few are, the bytes into the
  mission tier are 6.5% of the agents'.
- A stripe has at most 256 live batches under way. At 4,000 a second and 50 ms each it is near that in calm, so frames may
  wait for the limit and not for the CPU. That is arithmetic, and was not measured.
- The huge zone's shard needs each of its 24,000 agents' entries, because every one is a blocker in `missing`.

## A hundred times, on paper

600,000 agents on 300 nodes, with 100 shards. A trio's evidence work stays as it is. These grow, in the order in which
they would break. The memory and feed figures at ten times are from profiles; the rest are estimates.

| what | at ten times | at a hundred | remedy |
|---|---|---|---|
| **The huge zone's shard.** It takes that zone's totals and its agents' entries, on its Raft thread | 3,400 totals a second, and 24,000 entries a window | ten times that: more than one thread applies | sum the totals within each trio, and name a squad in `missing` for a window in progress |
| The huge zone's proof, gathered from all its squads and sent as one record | 24,000 agents | 240,000, against a limit of about a million ranges | pages of a proof |
| Outlines: 22 bytes for each squad, shard and window | 30 KB/s, against 12 MB/s from agents | 3 MB/s, against 120 | one outline for a trio |
| Each node's copy of the roster and the places | under 0.2 GB live | under 2 GB | a node loads only its trio's agents |
| Each node follows the whole feed, for incidents | up to 0.1 core | 1 core | only the control group's nodes do |
| Pulses between all nodes, and hints from all shards | 500 packets/s into a node | 5,000 | only between nodes that share work |
| The judge, at 20 bytes an event | 3 GB for 120 s | 29 GB | judge by region |

## The busiest of twelve regions, on one machine

`bench --preset busiest-region --quick --duration 45s --seed 951`, with four cores for each of its nodes and 14 for the generator, on a 32-core machine that ran nothing else.
The commits ran in turn. The host took cores away in the first pair, which is in brackets. The judge passed all six.

| | 8f3b7cf0 | 3a705e8e, with fewer urgent frames and paced work |
|---|---|---|
| local p99, ms; the target is 50 | (301), 100, 184 | (1,675), 215, 164 |
| its median | (73), 18, 14 | (67), 14, 15 |
| cores of both regions | (10.8), 10.2, 10.1 | (11.2), 9.6, 9.9 |
| lateness of the agents' lines, p99 | (24), 29, 81 | (103), 86, 133 |

Nearly all the slowest waits came while the generator was 40 to 750 ms late, so these runs do not show what the nodes can do. About a million events were received twice in each.
**The question for separate machines** is therefore: is the p99 under 50 ms when the agents have machines of their own? Six nodes, a reader and three load machines answer it.

## The busiest region, on separate machines

**The answer is no.** At 3d9943b2, seed 1101, for 120 s with no fault, on virtual machines of four cores and regions 60 ms apart, the judge passed.
The busiest region's new breaches had a median of 260 ms and a p99 of 2,425. Its small neighbour's had 17 and 31. So we were wrong to blame only the generator.

Its machines were 8 to 16% idle. The node took 2.0 to 2.4 cores. The network's tunnels took about 1.0, and the host 0.2 to 0.5. The median wait was about 100 ms late in a window,
and 300 to 1,500 in its first two seconds. A profile of 30 s gave, in cores for the three nodes together:

| stripes | collector | shard | mirrors | incidents | compiler | compaction | signatures | the rest |
|---|---|---|---|---|---|---|---|---|
| 3.04 | 1.16 | 0.85 | 0.49 | 0.18 | 0.16 | 0.15 | 0.11 | 0.55 |

No part of the stripes is over a sixth. Three savings are in sight, and none was made: a faster packer than Deflate for mirrors (at most 0.39), `EmitterRegions` (0.10), and a larger heap (part of 1.16, but
the node is over its 2 GiB already). Together they are under a third of a core for each machine, which would not bring 2,425 to 50.

**The next questions for separate machines.** Twelve regions and 60,000 live agents have never run together, and need over 100 cores.
Is every verdict right there, through a lost machine, a cut and a lost region? Do the eleven regions of about 4,100 agents meet 50 ms? And what does the busiest need: do eight cores a machine carry it?
The smallest cluster for that has 36 nodes, twelve load machines (each can open sockets for about 5,000 agents), and two readers, so that one judges while the next run plays.

The run with a lost region failed: the partner's heaps filled ([the bug](bugs/take-over-fills-the-heap.md)). **That leaves one question:** with the larger heap, does a take-over of 4,100 agents hold at full load?

## Ten times the fleet, in twelve regions

`regions` ran with 60,000 agents for five minutes. The busiest region's machines had **eight** cores, and the others four. There were two regions in each of six sites, 40 to 80 ms apart; the two of a site were 2 ms apart.
One of the busiest region's machines was destroyed at 200 s in every run. The host took 0 to 61% of a machine's CPU, and most were 10 to 40% idle. In each run some load machine's lines were 0.2 to 1 s late at the p99.

| seed, commit | further fault | result | local median; p99, ms | p99 of each region | worst after the machine's loss |
|---|---|---|---|---|---|
| 1102, 3d9943b2 | | Not judged: `bench` could not read a summed zone's verdicts | | | |
| 1103, c4c9b32a | | **Failed:** 16 late Violations, none wrong | 36; 1,605 | 75 to 2,578 | 3,690 |
| 1104, c4c9b32a | a region is cut off for 60 s | Passed. The worst local wait was 511 at the cut, and 1,257 at its end | 38; 1,753 | 77 to 2,021 | 2,893 |
| 1105, c4c9b32a | a region is destroyed at 80 s | **Failed:** the partner's heaps filled | | | |
| 1106, a7d1290e | the same | **Failed:** 311 late Violations, none wrong | 45; 28,836 | 107 to 4,500, and 99,296 in the lost one | at most 6,576 in the busiest |

Every load machine's audit of its acknowledged events passed, except in 1105. The cluster used 50 cores, and a node up to 2,373 MiB, or 3,124 in the run with a take-over.

**The answers.** No verdict was wrong. No region met 50 ms, and eight cores did not carry the busiest through a loss: we had expected that they would.
With the larger heap the lost region served again 5.7 s after the order, and all its verdicts came. But its Violations were up to 117 s late until about two minutes after the loss. Its hosts had 14 to 30% of their CPU idle,
and the cause is not traced. The next step is that take-over alone, with two regions of this size.

**The judge** took over 80 minutes with Shenandoah's single generation, which spent most of that marking, and about 30 with two. In 1103 and 1104 we therefore stopped it timing the zone that spans all regions, by patching the running process.
That zone's verdicts were still checked. 1106 was judged whole.

## Room for a take-over

`status` warns unless each of a partner's machines has to spare 1.5 times the cores and open files of the node that it would run, and as much memory. The margins were estimates, made before [the runs](twelve-regions.md#on-separate-machines).

- With the busiest region on four cores it warned in both directions, and that take-over did collapse.
- A host of 4,100 agents went from 0.7 to 1.2 cores to 2.1 or 2.2 while it took over as many. Its own Violations stayed within 1.8 s, but those of the lost region took up to 12.7 s, with its machines nearly full.
  By the same figures the rule would not have warned, since a node does not count the tunnel's core. So the margin protects the partner's own region, and does not promise 5 s to the lost one.

## Where an order's time goes at 600,000 agents

Orders for one of 100 regions took 8 to 32 s ([far regions](far-regions.md)), and the target is 1 s. **The time is the command's, not the node's.**
`agent-retire` posted straight to a node took 0.33 to 0.45 s in four tries. The causes:

- **The rig.** Six idle nodes used 2.7 of the three cores that the command shared. With only the region's three nodes, the same
  `agent retire` fell from 7 to 14 s to about 6.
- **The optimizing compiler** took over half of the command's CPU. The launcher now leaves it off for `agent` and `mission` orders with `--region`.
- **The region's slice,** of 3.8 MB, names all 198,000 sites of other regions. The command decodes the folder's copy, and after any change
  fetches it again only to learn the nodes: 5 MB of JSON, which a node takes 0.5 s to send. In a profile, fetching and decoding were
  about 60% of the main thread's samples. Far sites are now packed as they are read.

| three alternating runs each | `agent retire`, s | its CPU, s | `mission apply` of one row, s | its CPU, s |
|---|---|---|---|---|
| before | 5.5, 6.7, 6.2 | 4.0 to 4.4 | 15.6, 14.4, 16.1 | 11.3 to 12.3 |
| far sites packed as read | 4.5, 5.2, 4.5 | 3.4 to 4.0 | | |
| and the first compiler only | 4.4, 3.4, 2.5 | 1.6 to 1.8 | 9.8, 10.7, 11.6 | 4.7 to 5.2 |

The agents were silent, the other regions absent, and the machine overloaded: `jigsaw --version` alone took 1.3 s.
**The command still misses the target.** Not built: asking a node for its placement without the mission, and leaving far sites out of what commands fetch.
Both change the API. Not measured: the whole fleet's files applied with `--region`, which the first compiler alone may make slower.
