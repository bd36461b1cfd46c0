# All nodes restart on two cores each

    ./jigsaw bench --duration 90s --fault kill:all@30s+5s --node-cpus 0-1/2-3/4-5 --swarm-cpus 12-23

0.3.0 failed this, with Violations half a minute late. [Its feedback loop](agent-links.md) was gone. What was left was plain
work: all six cores are full until the backlog is in, so only doing less helps.

## The result

Three runs of that command on an idle machine with 32 cores. The judge passed each. Times are seconds after the start.

| run | nearly all agents have a link | the backlog is acknowledged | the slowest Violation is shown | events received again | handshakes |
|---|---|---|---|---|---|
| 1 | 12 | 14 | 11.6 | 113,000 | 13,349 |
| 2 | 10 | 14 | 12.0 | 121,000 | 13,355 |
| 3 | 12 | 15 | 13.7 | 124,000 | 13,362 |

The target is 15 s. The first two columns are read from counts for each second. In two of the runs the worst late Clear took 32 s. That
fits a jam that began before its agent had a link again, and was not traced.

**The margin is small.** The same code failed on a busy machine with `--quick` and ten cores for the agents: one Violation was late, and the
backlog took 20 s. The double power loss on separate machines still fails with 30% of each core taken, with 33 and 159 late Violations against 424 before.

## The steps

Single runs on a busy machine, mostly of 40 to 55 s, with ten cores for the agents. The other tiers changed between them too, so only
rows that are called a pair differ by one change.

| code | all agents have a link, s | late Violations |
|---|---|---|
| 0.3.0 | 18 | 194 |
| the same, nearly; a shorter run | 18 | 201 |
| cheaper calls (below); as a trial, no routine work in the shard for 15 s | 14 | 8 |
| a pair with that: the compiler at normal priority | 11 | 0 |
| the shard withholds only Unknowns; fewer takeovers; the compiler as before; the whole 90 s | 13 | 2 |
| the compiler at normal priority, with a profiler | 15 | 5 |
| nodes start on their own cores; with tracing | 18 | 21 |
| a class archive; the lag follows the backlog's wait; with tracing | 14 | 0 |

| cost | how it was found | remedy |
|---|---|---|
| 70% of the shard's time went on Unknowns that named agents queueing for their handshake | a profile | The shard withholds them for some seconds after an outage |
| With the cores full, a compiler at low priority left everything interpreted: a handshake took 1.8 ms, against 0.7 on an idle core | CPU by thread and second | [Normal priority](cold-start.md) |
| Netty deflates the certificate for each handshake | `libzip` in a profile | Off. The first 2,000 handshakes then took 539 µs each, not 723, and warm ones 282, not 374 |
| A starting node spent 0.17 cores on closing calls | CPU by thread | It does not listen until it has started |
| An agent often reached another node before its own | reading, and a test | The others are called only right after its own has refused |
| Standbys took over from peers that were only as busy, or had started a second later | the logs | A lag on either side lengthens the allowance |
| A stripe reported a lag of 500 ms while its backlog stood for 13 s, and took 10,000 live frames a second | a trace | The lag follows the backlog's wait. Live frames fell to about 5,000 a second |
| Hinted agents sent up to 3,800 urgent frames a second to nodes that were seconds behind | a trace | At the most lag they gather. Not timed alone |
| On starved machines, handshakes were given up and queued again | a run on separate machines | A second try waits 40 s. Not timed alone |

## Not built

| idea | why not |
|---|---|
| TLS resumption that survives a restart | TLS 1.3 repeats the key exchange on resumption, so a node saves only one signature. Its ticket keys would have to be stored. An estimate, not measured |
| A cheaper proof than the signed Hello | Checking Hellos takes 0.2 of the six cores for 10 s |
| Agents with urgent backlog first | The last link opens 2 to 4 s before the backlog is in, so a place in the queue gains little |
| Turning off Netty's delegated tasks and its session cache | 627 µs against 670, within the noise |

## A fault of the benchmark

`bench` started the three nodes one after another, each on the agents' cores until it had written its process number. That gave each about
4 core-seconds that it should not have had. They now start together on their own cores, so **figures from before do not compare**. The
change made the run harder.

## The wait for a stalled shard was too wide

A standby gave a primary 20 s to get a report committed whenever either of them lagged. But a primary that its shard cannot hear comes to lag, and so
does one with a backlog, so a partial cut could hold a Violation for that long (`TakeoverTest`, which failed). Only the standby's own lag counts now.
A standby that is itself far behind still waits 20 s.

## Live first at the door

`late.py restart 3000 20 SEED` kills all three nodes for 5 s, and counts the Violations that take over 5 s from when all serve again. Each row is one run on two cores a node, of a shared machine whose other
work often took the cores' siblings. The generator had one thread, and was 1.2 to 1.5 s late at its p99. Stamps cut each wait into steps.

| code | seed | late | worst, s | where the slowest waited |
|---|---|---|---|---|
| flat connections only | 9101 | 13 of 233 | 6.8 | backlogs behind newer live frames, and the shard |
| a short backlog goes whole on the live lane | 9103 | 29 of 148 | 7.9 | frames that begin with a repeat: 2 s to be read, and all behind them 1.7 s to be durable |
| repeats leave the live stream | 9103 | 38 of 148 | 7.3 | evidence was in by 5 s, but most squads had no fold until then |
| the same, with other tiers' later work | 9104 | 49 of 164 | 7.4 | the same |
| every squad gets its fold within 250 ms | 9104 | 32 of 164 | 6.7 | spread over all steps; a dark squad's urgent frames, 4 s behind their 16 KiB |

**The goal of no late Violation is missed there.** Each step removed the queue that the stamps showed, and the next one took its place, because all six cores are full for eight seconds.
In the first six, of 35 core-seconds the stripes took 9.5, the two compilers 8.7, handshakes and Hellos 5.7, the shard 4.8 and incidents 1.7. A cold handshake and its Hello take 1.8 ms, and the last agent has its link after 3.7 s.

| change | why |
|---|---|
| A backlog of the last three windows and under 4 KiB is sent as live frames | As replay it left in bursts of 1 KiB, each behind two pings and behind newer frames. What arrives out of order is read and hashed twice |
| The part of a live frame that repeats what is only on disk goes with the replay | Half of the agents begin with events that were stored, but whose acknowledgement was being held. Three nodes read the disk for each, in turn, with the live stream waiting |
| A backlog's urgent frames have their own route | They were served with the replay, which waits while a shard is behind. Our first bound, a fixed 16 KiB under way, let only 11 KB a second through once that stream took 1.5 s |
| An agent with an urgent event calls every 300 ms, and others every 1.2 s | A node takes callers in order, so this needs no signal before the handshake. In the simulation such an agent is in within 400 ms. It was not timed alone on real nodes, where half of the agents have such an event |
| A crowd's handshakes get a thread for each two cores | It changes nothing on two cores, and was not timed on more |

**TLS resumption was again not built.** In the profile of a restart, the key exchange is 13% of the door's time, and accepting the socket and making its engine a third. Resuming saves neither, but only the certificate and one signature,
under a tenth. It would need ticket keys that outlive a restart, and a resumed session would skip the check of the node's certificate.

A run with only the optimising compiler at a low priority showed nothing, since other work took two fifths of its cores.

## What cold code costs

A profile of the first six seconds, by kind of frame, showed that 35 to 45% of the time of the stripes, the door and the shard's state is *interpreted*. The quick compiler is one thread among about eight busy ones, and gets a fifth of a core.
The 45 core-seconds from the start until 5 s after all serve went on the stripes (11), the optimising compiler (9), the quick one (7.5), the main thread (4.5), handshakes and Hellos (3.7), deciding the shard's log again (3.3), Raft (2.3),
the collector (2.2), reading the journals (2) and incidents (1.3 to 3.2). Warm, the backlog's evidence would take the stripes under 2.

So we tried to give the compilers other shares. Each row is one restart of 3,000 agents on two cores a node of a busy machine. The rows of one seed share a run, so they come at different moments of its load.

| seed | change | all serve, s after the start | the third-slowest Violation, s after that |
|---|---|---|---|
| 9202 | none, with the profiler | 3.8 | 5.9 |
| | only the quick compiler | 2.7 | 2.8 |
| | no profiling code while the optimising compiler has a queue | 3.0 | 3.9 |
| 9203 | none | 3.9 | 4.8 |
| | the optimising compiler at nice 12; the same with incidents at nice 8 | 3.1; 4.5 | 4.0; 5.7 |
| | the quick compiler at nice -8 | 3.5 | 3.9 |
| | both compilers so; the same with less inlining by the quick one | 4.2; 4.0 | 4.8; 5.2 |

The main thread's own CPU varied by as much, so only the quick compiler alone shows a gain. It cannot be chosen for a start only: no flag that sets it can be changed later, and a method that a directive keeps from the optimising compiler stays so for good. None was adopted.

**The goal is still missed.** Three new seeds of the script, cut to 50 s, had 6 of 154, none of 152 and 2 of 152 late. The worst took 5.7, 4.5 and 20 s, and the generator was about a second late. With the first seed of this work, before any change, 76 of 166 were late; the machine's load differed too.

**Single long waits.** In two of the nine restarts above one Violation took 10 and 14 s. Each was shown when a jammed agent came back, so its radio seems to have been jammed before it had a link again. No cluster could shorten that. The 20 s also ended when an agent first sent the piece, and was not traced further.

**Tried and dropped.** A start turns the journals into segments, so all recent evidence is then fetched by a worker. Reading the last segment on the loop might have saved one core-second, but then a cold disk could hold up live events, as `OldEvidenceTest` showed.

**Frames that collect or emit** now go first among a backlog's recent frames, which `WaitingFramesTest` asks for. That changes little in this script, whose backlogs are short enough to go as live frames.
