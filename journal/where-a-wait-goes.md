# Where a live wait goes, and the window's start

A throwaway build stamped each stage of each wait. The standard load ran for 70 s with consoles, seed 941, with four cores a node on a 32-core machine that ran nothing else.
Each option ran three times, in turn. The host took cores away in the third pair. The judge passed all.

| median ms after the event, first run | sent | read | folded | at the leader | proposed | published | at the reader |
|---|---|---|---|---|---|---|---|
| a new breach of a site | 0.8 | 1.0 | 2.4 | 2.6 | 3.1 | 4.2 | 4.8 |
| of a zone | 0.8 | 1.0 | 2.5 | 2.8 | 3.5 | 5.0 | 5.8 |
| one that carries on into a new window | | | | | 1.5 | 7.0 | 8.4 |

**The tail** is mostly between read and folded: 5 to 12 ms in most of the slowest waits. The stripes had 2,000 to 2,800 tasks of over 2 ms in a run.

**The median is set by the window's start,** since most samples are breaches that carry on. We had blamed the consoles for the longer median of long runs. But more breaches stand as a run goes on,
and each names every agent in reach. On a busy machine that one entry grew from 25 KB at 30 s to 99 KB at 120 s. Two things were changed:

1. The leader laid the records out in its draft's ledger just after proposing them, which held its loop while the commit needed it. It now does so after the commit.
   From proposed to published then took 2.1 to 4.0 ms at four starts, on the busy machine, against medians of 4.0 to 5.5 before on the quiet one.
2. Long lists of blockers take about 2 bytes an agent in place of 13 (`BlockerLists`). That was not timed alone.

Left: each member then spends 5 to 8 ms on decoding, bundling and deciding that entry, and a crowd that is proved just at the edge waits for it.

## Cold code: nothing gained

Deciding and sending one fact takes 0.4 to 0.8 ms. A minute into the load, `Draft.decide` and `FeedStream.write` were still in the compiler's profiling tier.

| option | without | with |
|---|---|---|
| Compile after a tenth of the calls | p99 17, 32, (161); median 7.9, 7.5, (7.7); 2.39, 2.52, (2.97) cores | 21, 17, (133); 8.2, 6.5, (6.9); 2.78, 2.49, (2.92) |
| Only the first compiler. This and the next are single runs of 3,000 agents on a busy machine | new breaches' median 4.7 to 8.1, in two runs | 6.4 to 7.3 |
| A parallel collector that never had to run | the same | 6.2 to 7.1 |

## A restart's replay

After all nodes restarted on two cores each, the shard was elected 14 s before it led. Every member was replaying up to 70 s of its log in cold code.
A member now captures its state once the entries since have twice the state's bytes. In `ReplayTest` that leaves under 400 entries of 1,700. Once the state's bytes would halve the replay again, and double the captures.

## `check`

14.85 million events of the standard load, on eight cores, in turn: 21.5, 19.6 and 25.7 s before, and 10.0, 9.8 and 10.7 s with lines parsed and squads folded on all cores.
The first parallel version took 16.7 s on a busy machine, against 23: half of its parsing went on Jackson's shared pool of buffers. Numbering and encoding are still on one thread each.

## All of it, against 0.5.0

With these changes and those of [leeway](leeway.md), three quiet pairs of 100 s gave [the same median and p99 as 0.5.0](performance-0.6.0.md#earlier-commits), on 0 to 5% less CPU.
In two pairs the p99 was the same single wait in both commits, to within a millisecond: a crowd that became provable at 30.000 s (seed 961) and at 20.000 s (seed 962).
So that wait comes of the protocol, and no saving of CPU will shorten it.

## The crowd at a window's edge

In seed 962 the fourth agent enters `cell-447` at 19.988 s. Two of the others log their next events at 20.018 and 20.023, and the Violation came 4 ms after that.
The ideal monitor is given every marker at the window's very end, so for it the crowd is proved at 20.000. We had guessed at the spread of markers, or the pacing of signature checks. An agent in a crowd skips both.

A real agent cannot mark a window until its robot has spoken past the end. Two things then held it:

1. It looked again only every 50 ms. In a crowd it now looks at each line. In `SendingTest`, with a sign of life 5 ms after the end, the marker arrives within 30 ms, where it took 50. This was not timed alone under load.
2. The generator gives that sign to 16 agents of a process each millisecond, so most get it tens of milliseconds late. We left that as it is. Serving crowded agents first would shorten
   the figure, but a real robot does not know that it is in a crowd, and would gain nothing.

So a crowd that forms within one reporting period before a window's end waits for up to that period, 50 ms on this load. That is about one crowd in 200, and it sets the p99 of a short run.

The generator now gives every agent that sign at the window's very end. With that, a crowd that formed 13 ms before an end (3,000 agents, seed 119, busy cores) still waited 27 ms, of which 16 passed before the markers left.
They were signed on the agent's background thread, which gives way to all others. An agent in a crowd now signs on its loop.

**That has not been shown to cure it.** On a machine that was overloaded by then, the same crowd waited 32 and 53 ms. In the first run 11 ms passed before the markers left, 7 in checking and copying them, 7 in the commit and 5 in the feed.
Nothing waits for a timer any more, but each step runs in the window's first milliseconds, beside the generator's signs of life and the standing Violations. It needs a run on a quiet machine.
