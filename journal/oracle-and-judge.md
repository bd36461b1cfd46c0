# An oracle with two answers, and what it found

## Problem

The contract lets a monitor round reach outwards, lag behind the links, and hold any anchor that was sealed. So no
single expected output exists for a run, and comparing with one would either raise false alarms or test nothing.

## Choice

The oracle says what a monitor must do and what it may, from two bounds on when evidence arrived. It was written before
its author had read the engine. All three rules become one sum of weighted spans of time, which is not how the engine
works. That one function, given a part of the evidence, also checks a Violation's events, and by bisection finds when
the Violation was first provable.

Comparing all pairs of fixes for speed would take 10^11 distances at the standard load. The oracle skips pairs by the
triangle inequality, and a test compares that with the plain double loop.

## Dense logs

At 1,000 fixes a second, a metre of noise makes the path far longer than the way travelled, so skipping by path length
skipped almost nothing. One more bound, carried by a pivot that moves every 7 m of top speed, passes most fixes with one
distance. Where it does not, the old search runs. A second test holds both against the double loop on dense, noisy tracks.

Long logs are read back as signed bytes and not as JSON. With 152 million events on 16 cores, the truth then took 6 s,
reading back 31 s and judging under 20 s.

## Bugs that the property tests found in the engine

| bug | seen in | fix |
|---|---|---|
| A restored shard published a Clear at another moment than its leader, so replicas of one ledger could differ. For a fenced agent, the time at which it could reach a place depended on the time asked about, and so on the order in which squads were searched | 10 of 6,000 runs | the arrival is never earlier than the bounding box allows, and is rounded up |
| A false Clear. An event without a fix on a window's first instant, followed by a fix in the same instant, raised no doubt for that window | 1 of 12,000 runs of gap filling | such an event doubts its own instant. The oracle had the same mistake; only filling the gaps showed it |
| A Clear was marked contradicted, and no `limits` Violation said why. The event lay behind a marker and beyond a gap | 1 of 12,000 runs | events beyond a gap are checked against the marker too |
| A budget Violation was missed: a squad dropped a second's total at the marker, and an emit stamped in the past then counted from 0 | 1 of 12,000 runs | squads keep three spare windows, as shards do |
| A false `max_emit` breach, when an emit stamped in an earlier window was added to the present one | 1 of 2,000 runs | it is not counted there |

## Known limit

A piece stamped more than three windows behind all markers raises a `limits` Violation, but the Clear that it breaks is
not marked contradicted: that state is gone.

## Readings shared with the product

The oracle reads the definitions as the product does on these points:

- Two consecutive events prove the stay between them, unless the first has no fix or is `blind`.
- `off` proves presence until its end only if it is the last event at its window's marker. `until` is exclusive.
- Lost evidence blocks a place from the window in which the agent could first reach it, from its last fix.
- After `blind` the position is unknown until `until` or the next fix, whichever is later.
- An emit of 0 is no piece, and an agent with `max_emit` 0 is irrelevant to budgets.
- Under `scope: fleet`, lost evidence blocks every place.
- A `limits` Violation is dated at the window of the later offending event.
- An agent is to blame for a contradicted Clear only if it had broken a limit by one of its pieces. A late record is to blame only if the proof needs it.
