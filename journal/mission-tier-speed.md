# From a report's arrival to the reader

## The problem

With nodes 40 ms apart a collection took 118 ms, and a budget or a crowding 200. A budget was committed, asked about and committed
again. A hint followed a commit, and its answer made a second pass. MicroRaft sent one append at a time and synced on the
member's thread, and the feed was a long poll across three threads.

The floor of this part is one sync and one hop: about 0.6 ms side by side, and 20 ms between those nodes, if a follower may learn
of the commit by itself. A budget adds one round trip to the replica that folds each squad.

## What each change gained

All runs are `bench --quick` and passed the judge. Waits are median; worst in ms, for new breaches, of which a run has 15 to 35
for each rule. The machines were shared or had only 8 cores for nodes and generator together, and the same build's CPU varied by
a quarter between runs. So trust large differences in medians only. Pairs marked * also differ by changes to the squad tier.

| nodes 40 ms apart | agents, seed | collection | budget | crowding |
|---|---|---|---|---|
| before | 2,000, 1811 | 118; 169 | 202; 319 | 210; 284 |
| ask and hint before the commit, 32 entries in flight | | 93; 132 | 112; 165 | 120; 211 |
| and pipelined Raft* | | 48; 66 | 50; 87 | 70; 97 |
| before pipelined Raft | 3,000, 1823 | 87; 235 | 100; 183 | 111; 172 |
| with it and the pushed feed* | | 54; 123 | 63; 145 | 75; 159 |
| later, with one replica folding each squad | 3,000, 1835 | 86; 110 | 125; 210 | 135; 167 |
| and full cells hot between distant nodes | | 92; 223 | 136; 220 | 92; 144 |

One fold for each squad gave some of the gain back. A second replica knew one hop after the first that an event was durable, and
the leader's own node could answer every inquiry. Now both wait for a round trip to the primary.

| side by side, 3,000 agents | seed | collection | budget | crowding | cores |
|---|---|---|---|---|---|
| before pipelined Raft | 1822 | 7.4; 40 | 9.9; 71 | 7.1; 73 | 3.07 |
| with it and the pushed feed* | | 5.5; 44 | 8.6; 59 | 5.4; 41 | 3.00 |
| no hint for full cells | 1826 | 6.5; 29 | 7.8; 43 | 5.9; 41 | 2.64 |
| full cells hinted to all | | 6.7; 46 | 9.0; 79 | 6.9; 47 | 2.96 |
| and Clears kept out of a Violation's entry | | 6.7; 26 | 8.6; 52 | 6.4; 86 | 2.91 |
| the same three | 1827 | 10.8; 35 | 11.8; 42 | 10.4; 40 | 3.05 |
| | | 6.8; 44 | 8.2; 43 | 6.7; 41 | 2.95 |
| | | 6.6; 26 | 8.2; 43 | 5.8; 47 | 3.13 |
| full cells hinted to all | 1830 | 15; 43 | 18; 71 | 16; 54 | 3.08 |
| only on slow links* | | 5.6; 14 | 7.1; 29 | 5.8; 13 | 1.86 |
| `lossy`, no hint for full cells | 1824 | 5.9; 286 | 9.3; 35 | **56**; 336 | 2.90 |
| `lossy`, hinted to all | | 6.2; 35 | 10.4; 61 | **8.3**; 288 | 3.31 |
| `lossy`, hinted to all | 1830 | 5.0; 25 | 7.7; 47 | 5.3; 72 | 2.63 |
| `lossy`, only on slow links* | | 6.3; 22 | 8.9; 32 | 6.3; 36 | 2.41 |

Keeping Clears out of a Violation's entry shows in no wait above. Timers in the leader showed it: deciding new facts took 50 to 90 ms
of a window's first second, in steps of up to 31, and then 17 to 35, in steps of up to 11.

**A lost leader.** Simulated, commits resume after 5.6 heartbeats, and a heartbeat went from 50 to 30 ms. On real nodes each fault
was struck 10 ms before a window's start, at each of three nodes in turn, with 2,500 agents. The Violations of that start were late
by at most 95 ms for a kill, 298 for a pause and 544 for a cut. The worst new crowdings took 517, 396 and 592, which includes the
squad's takeover. A second run of cuts gave 389 and 521; its leaders came after 246 and 365 ms, the latter in a
second election whose cause was not traced. So 300 ms is not held at a boundary. No run without faults had an election.

**A replay.** In one traced run the shard ended about 100 ms after the last agent's coverage reaches it. That coverage came about 800 ms after
the link returned, so the whole still misses 300.

**`watch --from-start`** flushes once a block and writes each blocker's text once: 52 MB took 2.7 and 2.5 s, against 4.5 and 2.8,
with the start of the JVM.

## Choices

- **A preview, not a second state.** The leader weighs uncommitted facts on a throwaway copy of one place, and only after a cheap
  test. Applying entries before their commit would have needed a rollback, and a second live state would double the merging.
- **Not a commit for every urgent report.** There are hundreds a second, and about 35 entries.
- **Pipelining inside MicroRaft's transport.** [A Raft of our own](../experiments/own-raft/README.md) was as fast, and loses a
  library's testing.
- **The entry states its effort.** The order of Clears in the feed still follows the leader's pace, but a log replays the same
  under any later pacing. Entries of 0.1.0 and 0.2.0 keep their formula.

## What failed

- The log's write moved into the sending of an acknowledgement, where MicroRaft swallows exceptions. A follower with a full disk
  then never acknowledged again: 2 of 1,000 seeds. The first guess, a dropped answer to a snapshot's offer, was wrong.
- The first pacing believed every slow slice and took half the quickest commit. A slice that lost its core halved the next, until
  an entry settled two places, and a replay's Clears took 410 ms after the last coverage. Slices as long as a whole commit, with a floor, cut that to 100 ms,
  but no end-to-end figure gained and live waits were worse in two pairs of runs (worst 66 against 62, and 35 against 16). The
  present setting, half a commit with a floor, lies between the two and has not been timed.
- Giving routine work no entries of its own while markers arrive changed nothing: 307 and 291 thousandths of a core against 314.
- **The shard's CPU is not much lower:** about 0.3 cores on three members over a cold first minute, measured while full cells
  were still hinted to all. The search for blockers was two fifths of an overloaded leader's profile, and is a tenth of a calm
  one's. The rest is flat: 1,200 wake-ups a second, TLS, two files' writes, and cold code. The state is still trees of objects.

Not built: ranges that travel with hot totals, which would save a budget's round trip, and summing a huge zone on the way up. Its
leader now takes one answer for each squad in constant time, and commits them together.
