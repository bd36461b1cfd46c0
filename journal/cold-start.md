# Cold code: a node's start and its first minute

## The problem

The live p99 is taken from a cold start, and after all nodes restart every second before the first link adds to the backlog.

A log of class loading in a 40 s run of the standard load showed about 750 classes and lambdas loaded on one node during the live part:
at the first frames, the first Violation of each rule, the first boundary, the replay and the first snapshot. With seed 11 and 3,000
agents the same four waits were slow in run after run: the first collection (17 to 45 ms), the first budget (17 to 39), a crowding
in the replay and one at the boundary after it.

A start on two cores took 3.4 to 4.0 s to the agents' port, with 5.9 to 7.0 s of CPU. It loads 7,300 classes, of which 1,300 are
lambdas and their forms, and has no one large step.

## The first minute

Three nodes and the generator on one noisy machine of 8 cores, 3,000 agents for 30 s, consoles on, seed 11. Each line is one judged run.
Each rule has under 20 breaches, so the figure is the worst wait and no p99.

| nodes | worst wait, ms: collection, budget, crowding | cores |
|---|---|---|
| cold | 240, 215, 502 | 3.22 |
| cold | 47, 48, 90 | 2.86 |
| cold | 75, 42, 75 | 3.28 |
| cold | 96, 39, 108 | 3.00 |
| rehearsed | 20, 25, 24 | 2.48 |
| rehearsed, with the generator under `perf` | 89, 63, 82 | 2.93 |

The machine's noise is as large as the gain. What does show each time is that the first collection and the first budget leave the list of
the slowest waits. With 6,000 agents on quiet cores, about 100 classes are still loaded in the live part, nearly all by snapshots and
compaction, and the optimising compiler takes 0.4 cores of the cluster where it took 0.55.

A rehearsal costs 13 s, at two to three cores for each node, and raises a node's peak memory from about 1.15 to 1.4 GiB.

- **Its own trace, and not a preset.** The generator's fleets break a rule a few times a minute at this size. Random circles over tight
  places give 50 Violations a second, and the node is not tuned to the benchmark's load.
- **Real sockets and files, and not the simulated host.** The compiler would have learnt the wrong types.
- **Restarting the stopped node** failed whenever it was slow to close, and was dropped.
- **Ports from the range that `cluster up` picks from** were all in `TIME_WAIT` on a machine whose outgoing ports overlap it. The system now picks.
- **Low priority for its threads** was not tried: the JVM's shared pools start threads on demand, and those would keep it.

## The start

Seconds from `exec` to the agents' port, and CPU until the node serves. Three nodes with the standard mission and no evidence, two cores
each, on a busy machine.

| | port | CPU |
|---|---|---|
| before | 3.38, 3.99 | 6.5, 7.8 |
| no PKCS12 key store, and the API's description read on demand | 3.44, 3.84 | 5.9, 7.1 |
| and the class archive | 2.87, 2.85 | 5.1, 5.2 |

**JDK 25's AOT cache does less than a plain archive here.** Under ZGC it holds no heap objects, so 1,300 lambdas were still made at run time,
and picocli's old class files were left out. The main thread took 2.6 s of CPU against 3.0. A static archive from a class list leaves about 150
classes, and took 1.9 s. The cache also needs a run in recording mode, where a class list is a by-product of any run. Its profiles were not
timed again; they hold no compiled code, and the rehearsal gives that. Look again on a JDK whose cache has heap objects under ZGC.

Writing the archive takes 10 to 13 s of CPU, at the lowest priority. It is another process, so the benchmark's CPU figure leaves it out.

What remains is spread over class initialisers: the JVM 0.35 s, arguments and logging 0.3, TLS 0.3, the mission and its decider 0.4,
peers' handshakes and two elections 1.0, with the HTTP server starting beside them.

## What the compiler still does under load

In 0.8.0 the optimising compiler is the largest single cause in a short run, at 0.3 to 0.4 cores. A log of its work, with 5,000 agents and a rehearsal, shows a passing cost and no loop:
it made 5.1 MB of code in the first ten seconds of load, 1.7 in the fifth ten and 0.6 in the tenth, and compiled code was abandoned under 200 times in 100 s. Two thirds was the product's own code, led by the evidence tier.
Keeping it away from Jetty, Jackson and the JDK's TLS would save a fifth at most, and slow long answers, so that was not tried.

## The generator

With the nodes warm, nearly every slow wait had late lines in it. On four cores the generator takes 2.7 to 3.0 of them, in a flat profile of cache
misses and wake-ups, and a window's markers add more than one. These are its latest lines, in ms, with 6,000 agents and seed 11. Each row is one
judged run.

| options | first second | boundary at 10 s | at 20 s, in the replay | at 30 s | its optimising compiler from 8 s on, cores |
|---|---|---|---|---|---|
| a collection every 4.3 s, promoting at once | | | 254 | 173 | 0.03 |
| room for 30 s of garbage | 92 | 332 | 252 | 41 | 0.13 |
| **and compiling sooner and less deeply** | 304 | 14 | 109 | 20 | 0.02 |

With 3,000 agents on two cores, the lines of the replay were 335 ms late as before, 101 with these options, and 158 with no optimising compiler;
those of the first boundary 287, under 15, and 16. Parallel took a fifth less CPU, and paused for up to 686 ms.

A second run with these options was worse: 316 ms in the first second and 284 in the replay. So it is still a limit on four cores. Give it twelve
or more when waits are the question.

A replay's agents used to share threads with the others, whose lines then waited. Real robots have a processor each, so where there are two cores
for each share the dark agents now get threads of their own. In alternating runs of 3,000 agents on 8 cores, the worst live wait, a crowding in
the replay, was 106, 23 and 42 ms against 44, 131 and 153. The late wait was 965, 487 and 585 ms against 415, 586 and 677. The ranges overlap.

The same thresholds for the nodes' compiler moved little of its work out of the live part (0.29 cores against 0.34), and were not adopted.
