# The gateway

## The problem

An independent tester (a model) could not roll the product out: docked drones and bought vehicles publish MQTT and run nothing of ours. One agent
process for each would need 132 MiB, and a home-made bridge into `agent run` gave a false Clear when the broker lost a photo.

## Which of the agent's code it runs

| option | why not, or why |
|---|---|
| A bridge that orders and numbers lines itself, and plays them as a trace | It would write the merging of sources, unreported actions and recovery a second time |
| The whole of a robot's agent, with one clock for each | Its dating assumes that the robot's clock can be read. Its memory of repeats, 1,024 objects for each source, is about 200 MB for 2,000 robots (estimated) |
| **The agent from `Sources` on, behind a new front** | Chosen. `RelayedInput` only knows repeats, by four bytes each, and judges stamps |

A spool holds a fixed list of logs. Robots that join later get a further spool on the same threads, so that the spool's format did not have to change.

## Late stamps

A late message has either waited or been stamped by a slow clock. Logging it at once could prove a Violation that never happened. A `blind` and a
later `recovered` would leave the position in doubt for good after every hiccup. So late lines are held in the spool until one is on time.

"Until one is on time" was not enough. Each of these was a way to a false Clear, and has a test in `LinesTest`:

- **A slow clock that is put right** vouches for its own earlier stamps. The first idea was to doubt every hole between two stamps. That also doubts one honestly late
  message, which looks exactly the same. So a hole counts only after messages have been equally late for a second.
- **A fast clock inside a backlog** seems right for a moment, as its lateness passes through zero. This showed in the first run's log. Held lines are now believed only
  if none runs ahead within half their delay, or a second.
- **A clock that was set back before the gateway's restart** was forgotten. The judge of the first fault run found that false Clear. The finding is now in the spool.

An independent tester (a model) then found two more:

- **A slow clock that is put right inside a backlog.** A robot with no clock of its own starts out of reach, works, and gets the time just before it delivers. No lateness is steady in a burst,
  and no position goes back. The sign is a hole of over 2 s in stamps that had come at a pace, with no number skipped. A source that was silent after its backlog has a hole in its arrivals too, and is still believed.
- **A source with no positions,** such as a camera, never showed that its clock had gone back. Its `alive` lines now do.

What remains cannot be told from a delay: a clock that is slow for under a second, a step of under 2 s within a backlog, and a step during a silence that follows a backlog.

## What a broker can lose unseen

An `alive` takes no number, so nothing shows that one was lost. If it carried the source's `concerns`, the source is taken to report everything. When the `concerns` do come, they now hold for all
that the source has said. A source that never repeats them sends the same bytes as one that reports everything. Doubting both would leave Unknown for good every robot that sends only events and was started before its gateway.

So no gateway can give that robot its Clears and also doubt the other. We weighed three ways round it:

| option | why not, or why |
|---|---|
| No Clear until a source has sent an `alive` | The contract's simplest robot, which sends only numbered events, would be Unknown for ever |
| Take the `concerns` of other robots' sources of the same name | A fleet of two models that both say `main` would be Unknown for ever, and a fleet that lost every greeting would still be believed |
| **Say the `concerns` in the same message as the events** | Chosen, since a message arrives whole or not at all. It needs no code, and `LinesTest` checks it. It binds only sources that report less than everything |

A count with no id can begin anew and come to the same number. That is likely only for a short count, such as that of a camera that has taken no picture yet. So a pause is `blind` if a new count could have come as far in it, at one line a second.

## VDA 5050

An action happened at some time since the state before. As a plain `blind`, every permitted photo would have kept its site Unknown for the rule's whole lookback. A `blind` can
now say that it hides `only` one action, and the fold weighs that like an action with no fix. The cost is that a budget must have room for the action twice.
`OnlyActionTest` hides random actions behind such blinds, and holds each verdict against the oracle and each Clear against the log that has the actions.

## The client

HiveMQ's client, with manual acknowledgements. With a receive maximum of 16,384, Mosquitto 2.0.11 sent more than that from a backlog. The client hung up, as MQTT says it must, and
did so again after each reconnection, so the gateway never caught up. It now asks for 65,535, and bounds its intake by not reading.

## Speed

2,000 robots at 20 messages a second and QoS 1, on three cores of a busy machine. Single runs:

| | cores | MiB | from publishing to the operator: median; p99 |
|---|---|---|---|
| first version, G1 | 1.84 | 918 | 9.6 s; 16.5 s. It never caught up |
| with the four changes below | 1.22 | 938 | 18 ms; 127 ms |
| the same on a later build, two more seeds | 1.36; 1.36 | 885; 880 | 699 ms; 9.7 s, and 83 ms; 5.6 s |

Every verdict of the last three runs was right. The target of 10 ms of added p99 is not shown. In the last run, the waits of seconds were all in the mission's first 15 s,
while the gateway was still working off the backlog of its cold start. After that each window's median was 22 to 96 ms. How much of that is the gateway's, and how much that
of three nodes on four cores, was not measured. The next steps are a warm-up like the nodes', and stamps for `benchmarks/phases`.

The four changes were made together, so their shares are from the first profile of the loop:

- Each line was parsed as a tree, written out and parsed again: 31%. Plain events now take one pass: about 16% of a lighter loop.
- A robot that is behind looked at its marker every 50 ms: 10%, and only once behind. It now looks after a line.
- Each reading of the raw clock allocated native memory: 6%.
- G1 paused for 10 to 28 ms five times a second, and took 0.5 cores. ZGC took 0.03.

Of what is left, the agents' loop takes 0.56 cores and the MQTT client 0.43. The client makes one system call for each acknowledgement, and has no way to join them.

## A link for each agent, or one for all

Both were built; the shared link is `experiments/agents-on-one-link`. It numbers each agent's frames, gives each its own binding to sign, and has one connection for each node and stripe.
One pair of runs, with 2,000 robots and seed 5, on a busy machine. Every verdict was right in both.

| | gateway, cores | its MiB | nodes, cores | from publishing: median; p99, ms |
|---|---|---|---|---|
| a link for each agent | 1.16 | 966 | 1.03 | 23; 1,876 |
| one for all | 1.05 | 904 | 1.14 | 53; 3,250 |

The gateway saves the tenth of a core that a profile had predicted. The nodes lose as much, probably because a shared link carries urgent frames too and so cannot be polled.
An urgent frame also waits behind other robots' routine ones, and one lost packet holds up all. So each agent keeps its links, and the protocol stays one. The price is two sockets for each robot at the nodes, as without a gateway.

## Later runs

With a node's compiler options and compact object headers the gateway took 0.98 cores and 690 MiB, against 1.20 and 890 in the run before. That run also had its heap at full size from the start and a soft limit on it, which the launcher does not give.
From the broker's delivery of a probe, its waits were 16 ms at the median and 58 at p99, of which 6 and 38 passed before the agent had the line, and 3 and 18 in the spool. On a calmer machine, before those options, the whole wait was 11 and 33 ms.

With our own machine quiet, `benchmarks/run gateway --seconds 25 --seed 7431` took 0.80 cores and 874 MiB. From the broker's delivery, its 454 waits had a median of 8.5 ms and a p99 of 19.
That is one short run, with no plain cluster of 2,000 agents beside it.

**On the separate benchmark machine the same load fails,** in all four runs so far, with either kind of link. The gateway says that messages keep arriving 0.5 to 1.2 s after their stamps, so it rightly holds them and the windows stay Unknown.
A fifth run showed why: Mosquitto's one thread was full there, at 0.99 cores, where it takes 0.56 on our own machine. The gateway, holding late lines, took 1.62 cores and 922 MiB, and its busiest thread 0.72.
Our wrong guesses were a clock that differed, and a gateway that never works off its cold start. The client writes each acknowledgement by itself, which may be part of the broker's load; that was not measured.
