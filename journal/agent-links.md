# Agents' links: slow against dead, lossy radio, and a jam's end

Figures are single runs of `bench --quick`. Most are from shared virtual machines with 8 cores, hence the smaller fleets. The rest of
the data path was being rebuilt at the same time, so only runs that are called a pair differ by one change.

## Being behind made more work

After `kill:all` on two cores a node, agents took slow replicas for dead ones. They had four watchers and four back-offs, each
added to repair the last, and none could know whether a node was slow. The node does know. So it now measures its own lag and
says it, each link has one detector, and extra work goes only to a healthier replica.

| code; 6,000 agents | agents' cores | events received again | elections | backlog | judge |
|---|---|---|---|---|---|
| before | 12 | 5.7 million | 5 | grew while the load lasted | failed |
| one detector, and Pace | 12 | 2.4 million | 6 | grew; 52,000 connections | failed |
| replay counts as lag; one handshake at a time; the door shut until the start | 3 | not recorded | | shrank from about 27 s after the start | failed |
| longer rests between calls, and the other tiers' gains | 3 | 0.3 million | 2 | shrank from 19 s after the start, by about 80,000 events a second | failed |

**The loop is gone, and the target of 15 s is missed.** In the last run the first link opened 8 s after the start, and the 6,000
handshakes took 10 s more. Of the six cores, the stripes then had 2.2, the shard 0.9, the compilers 0.8, the collector 0.6, and the
doors 1.0 while handshakes lasted. With three cores the generator was up to 9 s late too, since each refused call costs it a key.
A cold handshake takes about 1.3 ms of the door, with no single cause: 30% is in BoringSSL, 26% in the kernel, and most of the rest in cold Java.

With 2,000 agents on the same cores, the judge passes the run, and the backlog is in 22 s after the start. On the same machine
0.2.0 failed with 7 late Violations, and took 35 s.

| what failed on the way | seen as | remedy |
|---|---|---|
| Only live frames were timed | a node with a deep replay queue reported no lag, and some hundreds of its links a second were given up as stalled | a queued backlog counts as lag |
| "One call at a time" counted from the first failed call, so after an outage all three nodes were called at once | about three handshakes for each agent | a call under way blocks the others from its own start |
| A handshake was given up after 8 s | on one core a node, the door greeted only callers that had left: 900 a second, and almost no link | 12 s, and calls that do not pile up |
| Then 30 s, and 12 s before a second call | the simulation: a node that loses power after taking a call never ends it | 12 s and 6 s |
| A starting node finished the handshake, and then refused | a fifth of its CPU, while it started | it closes before TLS |
| Any lag moved an agent to a replica with none | all 3,000 agents moved within 2 s, and back | the least lag moves only copies of urgent frames |
| Each new link started with fresh patience | a test with slow pongs sent a backlog ten times | one back-off, which the agent's links share |
| A replica that refused a call and then went dark blocked all other calls | the simulation: an agent that never finished | unanswered calls block for 1.5 s in all |

**Nudges stay, as one input of the detector.** Without them a paused node costs its routine pieces 1.35 s, because acknowledgements are
held. Not holding them would add about 9,000 sends a second. A peer's silence is now measured against the other peer, since a node that
is cut off would otherwise send its standby agents to itself.

One node's faults, with the worst wait in ms in the 10 s after each began or ended. The judge passed all three runs.

| agents | pause | cut | slow disk | kill | |
|---|---|---|---|---|---|
| 3,000 | 562 | 178 | 35 | | the first detector, with three folds |
| 3,000 | 319 | 441 | | 252 | the machine was full, and the generator up to 2 s late |
| 1,500 | 224 | 52 | 28 | 19 | |

## Urgent frames on a lossy link

`lossy` had two causes, as guessed. A lost packet stalls its stream for 280 ms. And a crowding's median was 60 to 69 ms in every
run, until full cells were hinted before the newcomer arrives; it is then 6 to 8.

Pairs of 100 s with 1,500 agents, about 320 waits each. The judge passed all.

| | seed | worst: collection; budget; crowding | radio bytes an event | events received again | cores |
|---|---|---|---|---|---|
| **both links at once** | 5 | 12; 38; 50 | 17.2 | 218,000 | 2.07 |
| | 6 | **286**; 19; 15 | 17.3 | 195,000 | 2.07 |
| [resent after a round trip](../experiments/resend-after-round-trip/README.md) | 5 | 10; 30; 76 | 16.2 | 19,000 | 1.92 |
| | 6 | 111; 61; 42 | 16.2 | 18,000 | 2.03 |

Both links were chosen: a resend cannot arrive within 50 ms of a link with a round trip of 80, and at least one wait in a hundred meets a
loss. The runs are too short to show that by themselves. The 286 ms is a loss that no copy covered, and was not traced. The agent had
no standby, or a suspect one, or lost both packets. A suspect standby now gets the copy too. On a short link there is no copy, as
nothing is gained.

Later runs with 1,500 agents, all passed. The first machine's disk had turned slow meanwhile, and the earlier code suffered there too.
So **the 50 ms are near on a quiet machine, but not shown**: a budget's worst wait is above them.

| machine | code | seed, length | the spools' syncs, p99 | worst: collection; budget; crowding | crowding's median |
|---|---|---|---|---|---|
| first | final | 6, 100 s | 20 | 161; 177; 269 | 70 |
| first | final | 8, 100 s | 18 | 116; 155; 189 | 46 |
| first | 0.2.0 | 8, 100 s | | 63; 88; 235 | 109 |
| first | as in the pairs | 9, 45 s | | 40; 158; 77 | 18 |
| first | final | 9, 45 s | 6 | 53; 77; 79 | 17 |
| second | final | 9, 45 s | 3 | 15; 62; 20 | 9 |
| second | as in the pairs | 9, 45 s | | 11; 67; 49 | 7 |

A marker from a hinted cell skips the spread and the queue of signatures. A test shows the first; neither was timed on a cluster.

## A jam's end

40 agents return with 480,000 events. Stamps on the agents showed every link open within 90 ms and the first acknowledgement within
150. A quarter of the agents were done at 200 ms and half only at 680, waiting for credit. That fits a primary that folds the whole
squad on one thread, so the links were not the limit.

| first burst, a pair with 1,500 agents | worst late Violation | all verdicts |
|---|---|---|
| **1 KiB** | 153 ms | 475 ms |
| 4 KiB | 180 | 680 |

A window of 64 KiB was dropped untimed: in a test, a whole backlog was then stored before another agent's urgent frame was reported. A backlog's newest marker now goes first, so
that 2,400 signatures are not in the way of its seal. That was not timed alone.

On `lossy` the same took 540 to 930 ms and 1.5 to 2.3 s. With 3,000 agents and seed 4, one budget was 9.5 s late after a jam in each of
three runs. The judge passed them, and it was not traced.

## The links' CPU

Little was gained here. Per-frame maps left the acknowledgements, and an agent no longer reviews its links for each frame.

| not built | estimate |
|---|---|
| Holding acknowledgements for 2 s | 2,000 sends a second fewer, 0.04 cores, for a slower detector |
| Another Ed25519 library | the checks take 0.06 cores in all; a native library for each platform might save half |
| Reading routine links on a tick, with urgent frames on the standby | 12 to 18% in the spike. It needs the transport to stop waking for a socket |

## Why calls are paced as they are

- An unanswered call is given up quickly, since TCP would wait for seconds after a jam. Ever rarer calls wait 1.5, 3 and 6 s, for a slow link.
- While all replicas refuse, the others are called only right after the primary, so that returning nodes each get their own agents.
- A handshake is awaited for long, since it is probably queued.
- A third link is opened for a hinted cell on a long link, since each event is then a packet and two streams often stall together.
- A hint takes a round trip, so pieces stay urgent for a little longer than that after an urgent event.
