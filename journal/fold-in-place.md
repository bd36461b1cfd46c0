# Folding in place

`fold.md` left the fold building an object for each event and visiting some fifty cold objects for each frame. The floor
is about 50 ns an event, plus one cache miss for a frame. **That was missed:** the fold is now 2.2 to 2.8 times as fast,
and at the standard load still far from the floor.

`FoldBenchmark`, among the swarm's tests, folds the standard preset's frames on one thread under the nodes' JVM options.
The figures are that thread's CPU, from three alternating runs of three passes on a shared virtual machine. Runs of one
build differ by up to a third there, so a gain of under a tenth could not be told from noise.

| | before | after |
|---|---|---|
| 6,000 agents, 8 events a frame, ns an event | 1,450 to 1,660, and up to 3,150 in a third pass | 650 to 1,030 |
| the same on another core, side by side | 1,290 to 1,370 | 540 to 610 |
| 1,000 events a second for each agent, ns an event | 350 to 410 | 116 to 146 |
| bytes allocated for each event, at those two loads | 275; 188 | 50; 15 |
| a replay of 461,000 events, two seconds after a cold start, ms | 310 to 440 | 190 to 220 |
| the fleet's snapshots after 45 s, MB; ms to write | 3.8; 100 to 170 | 2.2; 60 to 90 warm |
| an agent's own monitor, ns an event: 6,000 taking turns; 1,000 events a second | 500 to 700; 107 | 415; 62 |
| the same for a picture in range of 200 sites, µs: points; polygons | 122; 243 | 19; 28 |

The last two rows are single runs. On both loads the merged facts, doubts and coverage equal the old fold's. No run of
the whole cluster that the judge passed separates this work from the changes around it.

## Each step

| step | standard, ns | 1,000 a second, ns |
|---|---|---|
| before | 1,510 to 1,910 | 240 to 350 |
| runs decoded in place and hashed from their bytes; locators | 820 to 1,010 | not timed |
| cursors into the tallies, fetching an agent's state at once, a flat map for speed, up to 1,024 kept fixes | 600 to 750 | 110 to 160 |
| the speed check by the run, tallies in a sorted array | 570 to 710 | 93 to 114 |

Two designs were open. A screen in front of the old fold would have kept two accounts of each agent's state. Cutting
frames into runs keeps one: an odd event is a run by itself, and takes the same code.

## Where the rest goes

A cache miss costs 170 to 250 ns on this machine, and a frame takes about 5 µs.

| at the standard load | share |
|---|---|
| reaching the agent's state, six to eight references deep | 25 to 35% |
| decoding | 12% |
| a collect's names, site and last sighting | 10% |
| speed | 7% |
| finding a new box for a locator | 5% |
| the benchmark's own frames | 5% |

The agent's state is still some thirty small objects, not one record. Reading 32 lines of one page took 590 ns at once
and 1,680 ns one after another, so one record might save a quarter, or 0.02 cores. It would put five classes' fields
into one array. The Parallel collector with huge pages gave 390 ns where ZGC without gave 630 to 750.

What is still allocated is mostly facts, about two for each frame, and the walk along a cell's edge.

## What failed

- **Wrong guess: fetching the state at once would hide the misses.** It gains about a tenth, because each level of
  references must still wait for the one above. Leaving out the deepest reads only moved their cost.
- **Touching every object from one array of references** was a third slower. The cause was not found.
- **Decoding an event from one 64-bit word, without branches,** took decoding from 25% to 19% of the profile and left
  the total the same. It was 90 lines, and was dropped.
- **Bounding speed by the length of the path** was dropped on paper: fixes have a metre of noise, so the path is many
  times longer than the flight.
- **The property tests did not notice when held near facts were never sent.** Their cells are small, so an edge is
  always near. `HeldWorkTest` fails for that.

## `check`

The first guess was the fold. In fact every line with a type of its own had its spelling compared with the built-in
types, by regular expressions. That is now done once for each type. The trace is also read on one thread and judged on
another, and its events wait as bytes. The records are the same, byte for byte. One run each, on eight busy cores:

| trace | before, s | after, s |
|---|---|---|
| 4.0 million lines, 1,500 agents | 28.7 | 8.6 |
| 1.7 million lines, 6,000 agents, 61 windows | 14.2 | 8.5 |
| 29,000 lines | 2.2 | 2.2 |

Reading is now the limit, three quarters of it in the JSON parser. The small trace's time is spread over start-up and
cold code.

## A false Clear

A sweep found that a fix which was too fast, but within reach, was judged only once. When the marker before it then
sealed, reach shrank past that fix and nothing noticed. `Straying` judges such fixes again at each seal, with those
beside a gap. A fix deep inside a range beyond a gap needed [another fix](bugs/k16-jump-beyond-gap.md).
