# The agent's spool and links, and the swarm

The figures come from a 32-core machine shared with other work, at a load average of 50 to 60. Byte counts hold; times
are upper bounds. The options were weighed on paper, and only the chosen ones were built, but for the fixed interval.

## Urgent events, or one interval

A fixed interval was built as [an experiment](../experiments/fixed-interval/README.md). With 6,000 agents and a node killed, two
runs of each on an otherwise idle machine ([every figure](../experiments/README.md#every-run)):

| | urgent | 250 ms | urgent, lossy | 250 ms, lossy |
|---|---|---|---|---|
| median wait for a breach, worst rule, ms | 22; 12 | 211; 202 | 68; 61 | 227; 202 |
| p99 of the worst rule, ms | 100; 47 | 278; 368 | 254; 306 | 395; 384 |
| CPU of the cluster, cores | 5.63; 5.28 | 5.90; 5.78 | 5.49; 5.19 | 5.91; 5.86 |
| radio for each event, bytes | 22.8; 22.6 | 28.5; 28.0 | 22.7; 22.1 | 28.2; 27.9 |

An interval of 20 ms, about the longest that could meet the target, took 8.5 cores and 59 to 66 bytes, and failed promise 4
in all four runs: 16 cores could not carry it and its generator. Urgent sending stays.

## The spool

**Problem.** Events must be synced before they are sent, for one robot or for 750 agents in a process, and the digest
chain must survive a restart.

**Options.** A file for each agent needs a sync for each agent's batch. Shared segments that are read back for replay
need an index, and one jammed agent pins every segment. A shared log with snapshots, mirrored in memory, needs neither.

**Choice.** The last. Held events take about ten bytes each, so three days of jamming fit in 64 MiB. A marker's record
is three or four bytes, since the rest follows from the log before it and Ed25519 signs the same way twice. The cost is
that the spool cannot be larger than memory.

**What failed.** Doubt after a restart was first derived from the clock being past the last moment vouched for. A
seeded crash test with a clock that steps back led to the hole in that: no `blind` was recorded. Every restart now
starts in doubt.

## Markers wait for the feed

A timeout alone cannot honour "doubt never reaches back": a feed that dies just before a window's end would be marked
complete before the timeout. So a window is marked only once the feed has spoken after its end, or a `blind` covers it.
An idle robot must therefore call `alive()`.

## Silent links

Closing a silent link would stop a deaf agent's data, and no new link can be opened while it is deaf. So a silent link
stays, with up to 32 KiB of new events, until a better one is open. Calls are repeated every 200 ms only until the node's
machine answers. After that they get 8 s, because abandoning handshakes feeds the storm that delays them.

**What failed.** A stalled backlog moved the agent to "the other" replica, which was the one that had stalled it when a
late marker had already moved the agent once. It now moves only if the present replica has been tried.

## Pacing replay

Credit bounds a node's memory, not a radio's queue, and acknowledgements include the node's batching. A ping after each
burst measures the queue alone, for one byte. Live events and replay can then share one connection.

## The swarm

The proxy has one port for all its agents, and a four-byte ticket ahead of TLS names the link. A port for each agent and
node would take 18,000 of Linux's 28,000 ephemeral ports before any connection is made.

| measured | result |
|---|---|
| radio bytes for each event, both ways, TLS included (`jigsaw bench --agents 750 --duration 30s`, half of it replay) | 20.4 |
| one process with 750 agents at 15,000 events/s: the agents' thread; the proxy's | 0.5; 0.25 cores |
| lateness in that process | median 0.2 ms; p99 111 ms in a run with a replay and a paused node |
| lateness with 96 agents in 16 processes | median 0.2 ms; p99 4.7 ms |
| private memory of a process with six agents | 68 MB |

Lateness has not been measured on an idle machine. A thousand processes would need about 70 GB; a class-data archive for
the workers is the obvious saving.
