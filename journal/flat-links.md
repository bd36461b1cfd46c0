# From the socket to checked frames

## The problem

At the standard load, reading agents' links, TLS and acknowledgements took 0.48 of the cluster's 2.6 cores, and the stripes' loops 0.21 more. A frame made 4 kB of garbage.
A profile showed no hot method. Each link speaks about once a second, so its channel, pipeline, handlers and buffers had all left the cache, and so had Netty's code.
For a polled link the system call was under a sixth of the cost of reading it.

## What each step gained

All runs had 4,000 agents for 50 s, on three nodes of two cores, on a shared machine where a build differs from itself by a tenth. Figures are async-profiler's samples of the stripes' threads over 20 warm seconds:
thousandths of a core, and MB of garbage a second. The judge passed each run.

TABLE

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

EASING

## What stands in the way

ROOF

## What we got wrong

- Netty's engine reports the end of a handshake, and the cause of an alert, only in the call after the one that you would expect. The first hung every link. The second kept a link open
  after a garbled record until its next write, which Netty's own handler did too.
- We expected one pong to tell a standby that its link had become slow. The estimate rises in steps, so with rare pings it took 40 s. `FailoverTest` showed it, and a pong that is slower than the estimate now brings the next ping forward.
