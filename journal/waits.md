# The waits

The target is a p99 live wait of 25 ms for the worst rule. A wait crosses three syncs of evidence, a Raft commit and the
feed, and that takes 6 to 8 ms. Everything else here is about what got in its way.

All runs were `./jigsaw bench --node-cpus 16-18/19-21/22-24 --swarm-cpus 25-31` with the run's number as its seed, and
the judge passed all. So a node had three cores, not four. The machine was a virtual one with 32 cores and one disk; the other 16 cores
ran builds and tests at a load average of 20 to 120. In a 60 s run a rule has about 70 first windows, so its p99 is its
worst, and compilation takes half the run.

| run | after | length | p50, first windows | p99, worst rule | replay |
|---|---|---|---|---|---|
| 1 | nothing (`baseline`, three generator processes) | 60 s | 15 to 35 | 339 | 9.6 s |
| 2 | proofs ahead of the window, the packed feed, ZGC | 60 s | 11 to 22 | 477 | 1.9 s |
| 3 | Shenandoah with huge pages, markers over 850 ms | 60 s | 11 to 17 | 560 | 2.4 s |
| 4 | ZGC again, hints for any possible crowd, a Unix socket to the proxy | 50 s | 9 to 14 | 131 | 1.9 s |
| 5 | routine work in slices, fewer urgent entries | 60 s | 7 to 11 | 132 | 2.5 s |
| 6 | rare branches compiled; a kill and a pause | 100 s | 10 to 15 | 414 | 1.0 s |
| 8 | a quiet first 100 ms, markers over 100 to 600 ms | 300 s | 7 to 10 | 58 | 1.4 s |
| 9 | ZGC by the clock, priorities, a backlog's budget from memory | 300 s | 7 to 11 | 46 | 1.0 s |
| 11 | shorter slices of routine work (`7c62815`) | 300 s | 7 to 10 | 69 | 1.8 s |

Each run changed several things, and [the work on CPU](cpu.md) went on between them, so no row measures one change.
Causes come from a scratch build that logged every task, sync and timer that took or was late by over 5 ms.

## What was in the way

| cause | seen as | remedy |
|---|---|---|
| Each window's start judged every place, gathered testimony for every broken zone, and wrote each Violation's blockers as JSON | later windows of a budget at 130 ms (p50), 339 ms (p99) | Judge from the middle of the window before, find blockers ahead, send the feed packed. Now 11 to 15 ms and 20 to 26 ms, with up to 400 Violations at once |
| A brief overlap left its cell cold, so its proof waited for lazy batches | a fifth of crowdings at 240 to 480 ms | A cell is hot whenever those last seen inside would make a crowd |
| Clears and Unknowns by the thousand on the Raft loop | stalls of 20 to 120 ms, several in each window | `Agenda`: a counted millisecond of them in each entry |
| A crowd that stays is proved anew just as all markers and Clears begin | 40 to 130 ms | Both wait 100 ms. Now 16 to 26 ms at worst |
| G1 | pauses of up to 29 ms, and 0.6 cores for refinement | ZGC |
| ZGC began at 92% of the heap, set off by the markers | allocation stalls of 40 to 165 ms | A soft limit and a timer |
| A budget broken in a backlog was proved from disk, on the stripe | stalls of 140 to 180 ms in a replay | Keep the events' numbers while their windows are unsealed, for up to ten minutes |
| A restarted node got its agents back while it was repairing and compiling | 814 ms, 7 s after its return | Agents give it 15 to 30 s |
| A loop that was behind gave up calls that had been answered, and called two replicas at once | a generator on 4 busy cores linked 1,062 of 6,000 agents in 60 s | One more look at the sockets, one call at a time, three processes for eight |

## Choices

**A Violation's `missing` stays whole.** As a window begins, every agent in reach blocks it. Listing only overdue agents
would have made the records small, but changed what the field means. The packed form writes each blocker once.

**Markers cannot be spread further.** A jam that begins before a marker has left costs a verdict that an ideal monitor
has. Within 2 s, 99.6% were decided with a spread of 400 ms, 99.0 to 99.8% with 850 ms, and 99.3% with 100 to 600 ms.

## Wrong guesses

- Shenandoah with huge pages and compressed pointers would save cache misses. The cluster took 6.7 cores against 6.4. That
  run's 560 ms were not its fault, though: the shared disk held all syncs for 300 ms, and the generator fell behind.
- The proxy on the agents' own thread would be much cheaper. The generator went from 5.8 cores to 5.6. Half its time was
  the kernel's TCP; a Unix socket and fewer urgent frames took it to 4.6, and it takes 3.4 once compiled.
- Fewer snapshots cost nothing. With one for each 20,000 entries a restarted member replayed its log for 12 s.
- A snapshot could be taken at any entry. MicroRaft leaves holes in its log when two are close (seed 7300037).
- Budgets that waited for lazy emissions needed a wider margin for hints. Three seconds in place of one did not help them.
- Run 6 showed a late wait of 29.7 s, where the p99 was 1.0 s. The likely cause is a marker caught by a second jam,
  which the stopwatch allowed for in Violations only. It now does in Clears too, and the three five-minute runs showed none.

The JIT options and the threads' priorities were not measured alone. With the first, the generator's lag at the second
window's end fell from 1.9 s to 0.4 s, summed over its loops.

## Faults and replays

A region's replay has [its own page](replay.md).

| what | run | result |
|---|---|---|
| the shard's leader killed, and down for 12 s | 6: `--duration 100s --fault kill:n1@55s+12s --fault pause:n2@88s+5s` | worst 355 ms; p50 16 to 22 ms while it was down |
| its return | 6 | worst 814 ms, before agents waited for it to warm up. Not measured alone since |
| a node paused for 5 s, and resumed | 6 | worst 141 ms, and 39 ms |
| all 6,000 agents reconnect | 7: `--preset reconnect --duration 60s` | worst 1.4 s |
| live waits while a squad replays | 8, 9, 11 | worst 73, 42 and 84 ms, of 7 to 10 samples each |

## Snapshots, consoles and the last milliseconds

These runs are `./jigsaw bench --console` with four cores for each node. All but run 17 were of a scratch build that stamped
each stage of each wait, and the judge passed them all. Runs 15 to 18 had a machine to themselves, with slower syncs: 0.43 ms
against 0.25 at the median. A budget's first windows were the worst set in every run but the first two.

| run | after | seed, length | p99, worst rule |
|---|---|---|---|
| 13 | nothing (0.1.0) | 8, 100 s | 118 |
| 14 | snapshots and scans in slices | 8, 100 s | 15 |
| 15, 16 | the stripes' status in slices; quiet replicas fold late and send less | 8 and 9, 300 s | 46 and 32 |
| 17, 18 | entries sent after a read; a wider margin for hints | 8 and 9, 300 s | 30 and 39 |
| 19 | the same | 11, 160 s | 155, the second worst of 170 |

| cause | seen as | remedy |
|---|---|---|
| A scan queued its next slice as a task, and Netty runs all tasks before it reads a socket | commits of 30 to 130 ms | `Slices`, by timer. The status no longer lists blockers of the open window |
| A snapshot of 1 MB, in cold code | 100 to 280 ms | Encode in slices, each part before it changes. A burst of reports can still force 20 ms of it. A shadow state would have doubled the shard's CPU |
| `/v1/node` walked all agents on each stripe | 8 to 20 ms | A squad at a time |
| MicroRaft held entries behind a linearizable read until its next heartbeat | commits of 40 to 50 ms | Send them when the follower answers |
| A restarted member applied its log in one task, and was taken for dead | leaders came and went | Slices, and a snapshot every 2,000 entries |

With `--duration 90s --fault kill:n1@28s+3s --fault kill:all@58s+3s`, one member had caught up 4.3 s after its start. After
all three were killed there was one election, and the leader led 3.2 s after the last process began. The squads took 6 s more.

## Open

- **The p99 is 30 to 39 ms over five minutes, not 25.** Two or three first windows of a budget in each of runs 17 to 19 waited
  78 to 175 ms: a large emission reached the shard in about 5 ms, its zone did not turn hot, and lazy reports proved the breach.
  Run 14, before quiet replicas folded late and receivers stopped reporting urgently, had none. The guess is that a quiet
  replica's urgent total lacked a large emission that it had received itself. It now folds those at once, but that is not
  measured, and a staged test of the guess passed without the change too.
- The markers' half second, in which a budget's two commits take 20 to 30 ms on the slower disk.
- A crowd that is entered just before a window ends is proved by the markers, which an ideal monitor has at once: two or three
  samples in five minutes, of 25 to 60 ms. An agent cannot mark sooner, as its feed has yet to vouch for the window's end.
- Two or three later windows of a budget in five minutes waited 55 to 70 ms for an agent to send. They were not traced.
- The receiver's and the peer's syncs are still in series. Overlapping them would save under 1 ms here, and need another message.
