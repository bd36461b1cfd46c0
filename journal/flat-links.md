# From the socket to checked frames

## The problem

At the standard load, reading agents' links, TLS and acknowledgements took 0.48 of the cluster's 2.6 cores, and the stripes' loops 0.21 more. A frame made 4 kB of garbage.
A profile showed no hot method. Each link speaks about once a second, so its channel, pipeline, handlers and buffers had all left the cache, and so had Netty's code.
For a polled link the system call was under a sixth of the cost of reading it.

## What each step gained

All runs had 4,000 agents for 50 s, on three nodes of two cores, on a shared machine where a build differs from itself by a tenth. Figures are async-profiler's samples of the stripes' threads over 20 warm seconds:
thousandths of a core, and MB of garbage a second. The judge passed each run.

| work | before | flat connections | all steps† |
|---|---|---|---|
| reading polled links | 53; 2.3 | 38; 0.2 | 32; 0.2 |
| checking frames and markers | 34; 2.6 | 29; 1.5 | 30; 1.3 |
| acknowledgements and pongs | 79; 2.2 | 55; 1.0 | 42; 1.0 |
| reading other links, and peers | 94; 3.5 | 68; 2.8 | 33; 1.8 |
| sending to peers | 57; 2.5 | 41; 2.0 | 21; 1.6 |
| the tick, the loop and waking | 135; 4.9 | 109; 4.7 | 74; 2.7 |
| **together** | **452; 17.8** | **340; 12.2** | **232; 8.7** |
| the rest of the stripes, for comparison | 300; 26.1 | 286; 25.3 | 245; 13.8 |

† That build also has cheaper replication and a third of the urgent frames, so the rounds and the rarer pings were not measured alone. Other work took part of its cores, and its waits mean nothing.

| step | what it does |
|---|---|
| Flat connections | A loop reads the socket itself, drives the TLS engine, and lends each frame from one array. Peers' connections take the same code |
| Rounds of 100 ms | Links are polled every 50 ms. Routine batches share one sync every 100 ms, and their facts leave a tick later, where they used to wait up to 175 ms |
| Standbys are pinged every 20 s | By count, 860 pings a second become 300 at the standard load. Each woke a stripe for one answer. An agent that moves onto a slow link notices within 22 s, and not 14 |

## The choices

| option | outcome |
|---|---|
| **The TLS engine's public `wrap` and `unwrap`, on shared buffers** | Built. It serves BoringSSL and the JDK's TLS alike, and makes one small object for each record |
| BoringSSL's own calls, as in the earlier sketch | Not built. It reads a private field of Netty, and the engine around those calls is only a third of decrypting |
| Our own record layer, with keys from the key log | Not built. It would put all links' keys in one array, but cryptography that we wrote would guard the cluster |
| A block of the tick's frames, built by the intake | Not built. Replication copies each frame into its own block, so that would be a second copy |
| Polling every 100 ms | Not built. An agent's word that polling must end travels on the polled link, so a failover and a jam's end would wait twice as long |
| Acknowledgements held for 3 s | Not built. It saves about 0.02 cores by count. But silence is how an agent finds a jam or a dead path, so that would take 3.4 s and not 1.4 |
| Delayed TCP acknowledgements between peers | Not built. Each peer's message costs an empty packet, 0.014 cores in all. But ten small messages that are unacknowledged fill the congestion window, and the next waits 40 ms |

## Easing on radios and in regions

[Easing](leeway.md) was off on links of 20 ms or more, and in any regional cluster, because a region did not know which of its neighbours' places were too crowded to hint. A receipt now names those.
An agent eases up to a round trip of 150 ms, within which a hint still brings a piece out inside the 250 ms.

One pair of runs of `lossy`, with 3,000 agents for 60 s and one seed, whose builds differ only in that limit. The judge passed both.

| | eased up to 20 ms | up to 150 ms |
|---|---|---|
| cores of the cluster | 2.11 | 1.82 |
| radio bytes for each event | 20.3 | 18.3 |
| live wait of the worst rule, ms: median; p99 | 7.3; 42 | 8.6; 24 |

That is too few breaches to settle the tail. In a larger eased run, 2 of 867 took 175 and 269 ms, waiting for a held batch or its hint.

It has a price. A jam that begins while an agent holds pieces now hides up to 0.9 s of them on a radio too, and not 0.23 s, and no hint can fetch them.

## What stands in the way

The floor for these rows is about 90 at this size, by counts and warm unit costs. They take 232.

| work | a second, estimated | each, µs | what it is |
|---|---|---|---|
| reading and checking a frame | about 5,000 | 12 | a quarter is decrypting and a third is walking the events and the agent's state. The system call is under a tenth |
| an acknowledgement | about 2,200 | 14 | over half is the kernel's sending, which on one machine includes the receiving |
| a tick | 240 | 90 | a dozen parts that each look through their squads, in cold code |

Only fewer packets would gain much more: many agents on one link, or rarer acknowledgements with another way to notice a jam. A frame of events now makes about 130 bytes of garbage until it is stored. Most of the rest comes from markers and peers' messages, which are still objects.

**The longer round may cost the tail.** An urgent batch is settled behind the round before it. On a quiet machine the slowest urgent frames spent 10 to 16 ms there, and the standard load's p99 was 21 ms, against 13.5 in a run of an earlier build with rounds of 50 ms.
Much else changed between those builds, and the two lengths were not compared alone.

## What we got wrong

- Netty's engine reports the end of a handshake, and the cause of an alert, only in the call after the one that you would expect. The first hung every link. The second kept a link open
  after a garbled record until its next write, which Netty's own handler did too.
- We expected one pong to tell a standby that its link had become slow. The estimate rises in steps, so with rare pings it took 40 s. `FailoverTest` showed it, and a pong that is slower than the estimate now brings the next ping forward.
