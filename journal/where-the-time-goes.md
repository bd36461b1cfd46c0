# Where the time goes

`benchmarks/phases` makes these tables, and [the testing page](../docs/internals/testing.md#where-the-time-goes) defines the phases.
All runs had consoles, and three nodes of four cores on a quiet 32-core AMD EPYC virtual machine. Its host still took cores away at times, and each run says how much.
[The runs](runs-for-0.8.0.md) lists them all.

## Before the redesign: 0.7.0's path, at `fbeed015`

```sh
benchmarks/phases ./jigsaw bench --quick --console --node-cpus 0-3/4-7/8-11 --swarm-cpus 12-27 \
  --duration 150s --fault kill:n1@135s+10s --seed 7201
```

### A live wait

The standard load, outside the kill. The host took 3.8%, and the p99 was 48 ms where calm days give 17. Times are in ms.

| phase | a new breach (451): median | p90 | p99 | mean in the slowest 1% | one that carries on (1,690): median | p99 | the same at 15,000 agents: median | p99 |
|---|---|---|---|---|---|---|---|---|
| played | 0.2 | 0.5 | 1.4 | 0.5 | | | | |
| spool | 0.9 | 2.9 | 10.3 | 4.4 | | | | |
| link | 0.3 | 1.2 | 4.3 | 6.9 | | | | |
| copies | 1.4 | 4.9 | 14.2 | 14.0 | | | | |
| fold | 0.2 | 0.5 | 2.0 | 0.6 | | | | |
| report | 0.2 | 1.8 | 9.1 | 8.9 | | | | |
| ask | 0 | 0 | 1.9 | 0 | | | | |
| decide | 0.5 | 1.2 | 4.4 | 2.9 | 1.9 | 4.2 | 3.7 | 8.8 |
| commit | 1.7 | 5.1 | 10.0 | 14.2 | 3.4 | 11.3 | 8.4 | 10.5 |
| feed | 0.6 | 1.2 | 2.7 | 1.3 | 1.6 | 1.8 | 1.8 | 2.3 |
| **all** | **7.0** | **18.3** | **44.1** | **53.6** | **6.7** | **16.4** | **12.5** | **18.2** |

**The limit** is three syncs in a row (the agent; two replicas at once; two members at once) and seven hops between processes. The targets put it at 1.5 ms, and 3 at p99. So the median was 4.7 times the limit.

### A window's Clears

| ms after the window's end | half | 90% | the last |
|---|---|---|---|
| markers sent | 358 | 557 | |
| markers durable | 404 | 606 | |
| Clears at the reader, 6,000 agents | 742 | 791 | 61,094 |
| 15,000 agents, profiled, with no kill | 916 | 1,012 | 20,525 |

A Clear needs the last marker of all who are in reach. Agents spread their markers on purpose, so the limit for this spread is about 620 ms. The last Clears are the 0.3 to 0.7% that are not in within 2 s.
Those that take many seconds fit a jam that began between the window's end and the marker's sending, which the ideal monitor does not suffer. They were not traced one by one.

### The nodes

Runs with the profiler and no kill. The host took 16% in the first, so trust its shares more than its sums, and 0.1% in the second.

| % of the time | computing | sending and receiving | on disk | waiting for work |
|---|---|---|---|---|
| a stripe, 6,000 agents | 18 | 12 | 5 | 66 |
| a stripe, 15,000 | 22 | 14 | 15 | 48 |
| the shard's leader, 6,000 | 28 | 6 | 0.3 | 65 |
| the shard's leader, 15,000 | 36 | 4 | 0.4 | 60 |
| a follower, 15,000 | 15 | 1 | 0.1 | 84 |

Locks took at most 0.2%, and the collector's pauses 0.1%. For each second that the threads ran at 15,000 agents, they waited another 0.38 s for a core, though under half of the cores were in use.

| cause | 6,000 agents: thousandths of a core | garbage, MB/s | 15,000 agents | garbage |
|---|---|---|---|---|
| agents' sockets and TLS | 494 | 7 | 663 | 23 |
| intake, acks | 318 | 14 | 415 | 33 |
| the stripes' loops, waking | 388 | 1 | 255 | 2 |
| evidence syncs | 332 | 0 | 251 | 0 |
| replication, peer messages | 362 | 20 | 393 | 45 |
| fold | 262 | 8 | 424 | 21 |
| checkpoints, compaction | 158 | 25 | 247 | 70 |
| reports, triage, hints | 196 | 7 | 270 | 19 |
| deciding, four times | 192 | 19 | 303 | 44 |
| Raft, ledger | 401 | 16 | 292 | 36 |
| signatures, handshakes | 89 | 2 | 191 | 5 |
| incidents, feed | 135 | 20 | 251 | **122** |
| queries and consoles | 310 | 30 | 232 | 43 |
| heartbeats, the rest | 285 | 1 | 191 | 1 |
| collector | 276 | | 565 | |
| compiler | 383 | | 385 | |
| **all** | **4,580** | **169** | **5,327** | **464** |

Without the profiler the standard load took 3.0 cores over 150 s, against a floor of 0.45.

### Why the slowest were slowest

- **They waited behind routine work.** In the slowest tenth of the new breaches, the longest phase was `copies` in 22 of 45, `commit` in 14 and `spool` in 6. Only 8 came in a window's first second, which we had blamed for most of the tail.
- **A jam caught a batch.** The worst waits were a zone's: 135 ms with seed 8122, on 0.7.0 too, and 244 ms with seed 7201. We traced the first. An agent held 0.9 s of small emissions, as it may while no hint comes, and its link was jammed 5 s before the breach.
  The ideal monitor has those emissions. The cluster needed 135 ms of other agents' emissions to make them up. No hint can reach that agent, so only holding less shortens such a wait.
- **A fault.** The worst wait after the kill was 399 ms, of which 242 went on making two copies.
- **At 15,000 agents the cluster collapsed** some 7 s after the killed node had come back. The judge failed the run, with 81 late Violations of up to 15 s. Their time went in `spool`, `link` and `copies`, and the generator was 436 ms late at p99.

## After the redesign, at `d2e6a571`

These are [the runs beside 0.7.0](runs-for-0.8.0.md#d2e6a571-beside-070), outside their kills. Each cell is the median of three runs. The host took nothing, so do not read a gain from the table above, whose host was busy.

| phase, ms | a new breach, 6,000 agents (150 a run): median | p90 | p99 | in the slowest three | 15,000 agents (300 a run): median | p90 | p99 | in the slowest three |
|---|---|---|---|---|---|---|---|---|
| played | 0.2 | 0.3 | 1.7 | 0.3 | 0.1 | 0.3 | 0.9 | 0.1 |
| spool | 0.6 | 1.3 | 4.6 | 3.0 | 0.7 | 1.3 | 3.7 | 0.8 |
| link | 0.1 | 0.6 | 2.4 | 0.6 | 0.2 | 1.0 | 5.1 | 2.0 |
| copies | 0.9 | 2.4 | 6.8 | 5.0 | 1.0 | 3.2 | 7.1 | 4.1 |
| fold | 0.1 | 0.4 | 1.3 | 0.4 | 0.2 | 0.7 | 1.7 | 0.7 |
| report | 0.1 | 0.5 | 3.4 | 0.4 | 0.1 | 0.8 | 3.9 | 2.1 |
| decide | 0.2 | 0.5 | 1.7 | 0.8 | 0.2 | 0.4 | 2.5 | 0.5 |
| commit | 1.1 | 2.0 | 4.8 | 1.7 | 1.1 | 2.8 | 5.9 | 4.2 |
| feed | 0.6 | 0.8 | 1.4 | 0.5 | 0.5 | 0.7 | 1.5 | 0.5 |
| **all** | **4.7** | **8.2** | **12.4** | **12.4** | **5.2** | **9.8** | **14.9** | **16.4** |
| **the limit** | **0.7** | | **1.0** | | **0.7** | | **1.0** | |

The limit is now timed before each run: three syncs of 0.19 ms and seven hops of 0.02, on the idle machine. So the median is about seven times the limit. A breach that carries on takes 6.4 ms at either size, with 2.3 to 3.2 in `commit`.

| ms after a window's end | half | 90% | the last |
|---|---|---|---|
| 6,000 agents: markers durable; Clears at the reader | 448; 709 | 649; 752 | 20,265 |
| 15,000 agents, whose markers are spread over a second | 669; 1,236 | 1,088; 1,278 | 20,647 |

| thousandths of a core, from the kernel's counts | all | stripes | compiler | Raft loops | collector | the shard's state | waiting for a core |
|---|---|---|---|---|---|---|---|
| 6,000 agents | 1,782 | 709 | 286 | 168 | about 100 | about 95 | 727 |
| 15,000 agents | 3,401 | 1,701 | 334 | 271 | 206 | 211 | 1,304 |

The only profile of this path at full load ran on a busy machine, with two cores a node (`6ecaa035`, 6,000 agents). A stripe computed for 4.6% of the time, sent and received for 1.4%, was on disk for 6.4%, and waited for work for 88%. The leader's loop computed for 8%, and waited for 91%.
Of 1.77 cores, the compiler took 0.42; queries, intake and the collector 0.15 each; the fold 0.13; and no other cause over 0.08. Garbage was 118 MB/s, of which queries made 30, against a goal of 20.

**What stands in the way.**

- **The three phases with a sync** take 2.6 ms of the median, where the syncs themselves take 0.6, and each has a p99 of 4 to 7 ms. `copies` was the longest phase in 56 of the slowest 131 new breaches, and `commit` in at least 24.
  Halving the stripes' round changed nothing. The agents' spools and all three nodes share one disk here, and the threads wait 0.4 s for a core for each second that they run. Which of the two sets the tail was not separated.
- **A kill at 15,000 agents** costs 529 to 805 ms, mostly in `link` and `copies` in the first half second.
- **A jam that catches a batch** still gives single waits of tens of milliseconds or more.

## At the end of the round, at `77924ea40`

These are [the closing runs](runs-for-0.8.0.md#77924ea40-beside-070), outside their kills. Each cell is the median of three runs. This machine was slower than the one above: 0.7.0 took 12% more CPU on it, and its limit is higher.

| phase, ms | a new breach, 6,000 agents (150 a run): median | p90 | p99 | in the slowest three |
|---|---|---|---|---|
| played | 0.2 | 0.3 | 0.9 | 0.3 |
| spool | 0.8 | 1.3 | 2.5 | 2.8 |
| link | 0.2 | 0.6 | 1.8 | 0.7 |
| copies | 1.1 | 2.8 | 5.7 | 3.9 |
| fold | 0.2 | 0.5 | 1.9 | 0.6 |
| report | 0.2 | 0.5 | 1.9 | 0.4 |
| decide | 0.3 | 0.6 | 2.0 | 0.3 |
| commit | 1.3 | 2.4 | 5.2 | 3.2 |
| feed | 0.7 | 1.1 | 1.8 | 0.6 |
| **all** | **5.9** | **8.6** | **13.2** | **14.9** |
| **the limit:** three syncs and seven hops | **0.8** | | **1.2** | |

A new breach still takes about seven times the limit. One that carries on into the next window now takes 1.4 ms, where it took 6.4.
Half of a window's Clears are at the reader 709 ms after its end, 90% after 741, and the last after 20 s. Its markers are durable after 443 ms, and 90% after 651.

| thousandths of a core | all | stripes | compiler | Raft loops | common pool | the shard's state | collector | waiting for a core |
|---|---|---|---|---|---|---|---|---|
| 6,000 agents | 2,186 | 858 | 370 | 228 | 143 | 134 | 92 | 791 |
| 15,000 agents, in the one undisturbed run | 3,153 | 1,517 | 320 | 271 | 131 | 214 | 185 | 1,063 |

In that run a new breach took 4.5 ms at the median, 7.9 at p90 and 13.2 at p99, against a limit of 0.6 and 0.8. At p99, `copies` took 6.8 and `commit` 4.2. The worst wait after the kill, 303 ms, spent 139 in `spool` and 68 in `copies`.
In the other two runs the host took 11.6% and 2.1% before the kill. The same work then took 4.8 and 4.6 cores, and the p99 of `copies` was 46 and 14 ms.

The nodes compute for 18% (26% with 15,000 agents) of their twelve cores' time, and wait for work for most of the rest. This commit has no good profile to split that time into computing, sending and disk; the one for `6ecaa035` above is the latest.

**Why the slowest were slowest, and what stands in the way.**

- `copies` was the longest phase in 20 of the slowest 44 new breaches, and `commit` in 16.
- It is not the disk. In a kernel trace on the quiet machine it was 22 to 32% busy, and no request took over 1 ms.
- Threads wait for a core though most cores are idle, and an urgent frame waits behind routine work on its stripe. [Cores and slices](cores-and-slices.md) has the trace, and shows that neither affinity nor slices that give way shortened the tail.

## Why stamps in a mapped file

JFR events would have needed no file format, but a killed node loses its last second of them, and that is the second that a kill's waits need. A stamp in a mapped file costs a clock reading and outlives the process.
Stamps name agents, numbers and places, and not messages, so the same tool reads the old path and the new.
