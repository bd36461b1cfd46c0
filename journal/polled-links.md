# Reading routine links on the tick

The stripes took 2.0 of the cluster's 2.9 cores and woke 11,300 times a second, once for nearly every frame. A sketch of the same path took
0.48 cores. **Polling takes about 15% off the stripes and half of their wake-ups. They still take 1.3 cores, so the target is missed.**

## The choice

A loop can sleep through routine frames only if urgent ones reach it in another way.

| way | outcome |
|---|---|
| **The standby link, which agents hold anyway** | Built. The standby streams the batch to the primary while both sync. The primary then needs the standby's word and no round trip |
| A third connection, to the primary | Not built: half as many links and handshakes again |
| Padding urgent frames past `SO_RCVLOWAT` | Not built: no epoll set would then show the small frames |
| TCP's urgent byte | Not built: proxies drop it |
| A short tick for all links | Not built: the waits come first, and 2 ms had gained 0 to 10% |

The agent decides, since only it knows that it has a good standby. So old agents, single links and long links are read as before. The second set of
sockets is Netty's `ManualIoEventLoop` on the stripe's thread.

## What each step gained

CPU is the stripes' of all three nodes, in thousandths of a core, over 20 s that include the replay. Scratch builds stamped each urgent frame
when it was read and when it was folded. The judge passed every run whose result was seen.

Polling off and on in one build, alternately, on an idle machine of 32 cores:

```sh
./jigsaw bench --quick --console --lead 32s --duration 30s --seed N --node-cpus 0-3/4-7/8-11 --swarm-cpus 12-23
```

| seeds 41, 42, 43 | off | on |
|---|---|---|
| stripes' CPU | 1,546; 1,526; 1,567 | 1,296; 1,402; 1,319 |
| their wake-ups a second | 12,900; 13,300; 12,800 | 6,800; 7,500; 6,800 |
| cluster, cores | 2.57; 2.50; 2.64 | 2.47; lost; 2.30 |
| generator, cores | 2.22; 2.12; 2.21 | 2.03; 2.01; 1.96 |
| live wait, median, ms | 5.4; 5.4; 8.0 | 4.9; lost; 5.7 |
| live wait, worst, ms | 17; 23; 38 | 20; lost; 18 |

In the second run with polling the host took CPU from the machine, and the start of its output was cut off, with the judge's word.

The other steps ran with 3,000 agents on shared machines of 8 cores, where a build differs from itself by a tenth and the tails are noise.

| step | before | after |
|---|---|---|
| Polling, with urgent frames on the standby: median from read to fold, ms | 1.5; 1.6; 1.6 | 1.1; 2.4, the second on a slow disk |
| The same, off and on in a later build: median; CPU | 1.4, 1.9, 1.5; 1,251, 1,277, 1,184 | 1.2, 1.1; 1,058, 1,101 |
| Slices of 0.2 ms for reading, folding and acknowledging; markers' checks come back on the tick. 90th percentile from read to fold | 3.9; 11.5 | 3.9; 7.1. Not shown to gain |
| Four changes at once, listed below. CPU | 1,185; 1,285; 1,112 | 1,063; 1,156; 1,249. Not shown to gain |
| Files are written in pieces of 64 KiB. A small write and sync, in a loop of their own: CPU; median wait, µs | 224; 516 | 184; 478 |
| A pause and a kill, polling off and on: worst wait, ms | 454, 234, 163, 653, 322 | 405, 522, 597, 185 |

The generator was a limit in the runs with faults: it was up to 685 ms late when the paused node came back. The first two of each side
were before a standby had to be good for 6 s.

The four changes:

- **The frame before an urgent one is copied only in a hot place.** At first every urgent frame began with what had gone to the polled link
  in the last 75 ms, so that the fold saw no gap. That made 1,750 duplicate batches in a run, and now there are 350 to 560. It also missed the agent that has
  nothing new to send when its hint comes.
- **Each loop has its own connection to a peer.** One stripe's reports used to cross the other's loop. A connection that came before its
  listener stayed on a shared thread for good, which showed in one run in four as 500 hand-offs a second.
- **Read buffers no longer shrink to 64 bytes.**
- **A partner reads the state of a block's agents in one pass**, so that the cache misses overlap.

Logs zero their space ahead, a megabyte in one write. The likely cause of the dearer sync is that Linux caches such a write in large folios, and walks all
their blocks for each sync. Pieces of 16 and 4 KiB gained little more.

## Where the rest goes

A profile of 2,000 with polling, on a busy machine. Nothing in it is near its warm unit cost: an agent's state, its TLS session and its socket have all left the cache
since its last frame.

| work | share | count a second |
|---|---|---|
| reading and decrypting agents' frames, without our code | 11% | 14,000 |
| acknowledgements and pongs | 10% | about 6,000 |
| messages between nodes, both ends, and sleeping | 17% | |
| syncs | 10% | 1,100 |
| the fold | 12% | |
| intake, and storing and settling on three replicas | 13% | 42,000 |
| timers, summaries, reports, snapshots, status | 14% | |
| the loop itself, and all else | 13% | |

An urgent frame takes two syncs and about five messages, and there are 400 to 600 a second. By counts and unit costs that is a quarter to two fifths of the
stripes' time. Fewer urgent frames would gain more than anything else here.

## Not kept, or not built

| option | why |
|---|---|
| One stripe a node | CPU was 878, 908 and 1,057 against 1,063, 1,156 and 1,249, with waits alike, for 3,000 agents. But it cannot carry a high rate, and a squad's stripe is fixed by its journal. Loops that follow the load need journals that can be split |
| The primary answers an urgent batch on its tick | Built and taken out: the protocol promises the acknowledgement at once, and it would save about 2% |
| Sockets and TLS beneath Netty's pipeline | The profile has 4% in the TLS handler and at most 11% in all of Netty. It would need a second path where epoll is missing |
| Time slices of 0.2 ms from the kernel for the stripes and the shard (`sched_setattr`) | Set from outside, in four pairs: p99 from read to fold 8, 10, 12 and 16 ms against 9, 17, 12 and 32. Within the noise, and only for new kernels |
| Acknowledgements held for 2 s | About 4%, and twice as much to send again at a failover |

## Wrong guesses

- That waking was the main cost. Half the wake-ups gave a seventh of the CPU.
- That polling had slowed the replay, as the first runs suggested. With polling off the same waits of 270 ms appeared.
- That settling was in slices. It ran whole while any urgent batch was unfinished, and with the standbys' batches that was most of the time.
- That a budget's wait of 50 ms (seed 11, 40 s, at 28.6 s) was a late hint. Hints now leave as a frame is read and not when it is durable, and the
  wait stayed. A trace showed the zone's other agents hinted and prompt, and one jammed for the last 9 s. The likely cause is what it had gathered
  and not yet sent when its jam began.
