# Bytes into the mission tier

The target is 2% of the bytes from agents: about 25 KB a second at the standard load. **It is missed.** Over a 60 s run
the share fell from 69% to 21% ([cpu.md](cpu.md) has the runs). Between 33 s and 48 s of such a run it was 10.6%, or
132 KB a second. The whole run's figure also counts the start, the replay and the end; that difference was not traced.

## The problem

All three replicas reported every change of partial state every 150 ms, with absolute times and numbers.

## What changed

| step | share in the middle of a run |
|---|---|
| one replica speaks; continuations wait; reports are written as differences | 14% (1,000 agents); 72 KB a second urgent |
| zones are hot less often; repeated sightings are not urgent | 10.6%; 20 KB a second urgent |

**One replica speaks.** The other two hold back what is not urgent, and send it coalesced every 10 s. Urgent facts and
those of hot places still leave all three at once, because the first to arrive sets the wait.

**Continuations wait.** A longer stay, or a sighting of a kind that already counts, waits for the squad's next coverage.

## Why the promises still hold

The design says that whatever could complete a violation leaves each tier within 250 ms, hints or no hints, and that
coverage never overtakes its state.

- Coverage waits in the same outbox as the facts, and leaves after them. Nothing is dropped, so no verdict depends on who
  speaks.
- A repeat sighting waits only if an earlier one still counts 15 s after it, so it can complete nothing.
- A longer stay can complete a crowd only with entries, which never wait. From those the shard sees that a crowd is
  possible, calls the cell hot, and gets the stays at once (`ContinuationTest`).
- With no hints, nothing is a continuation. The leader repeats them every 100 ms. After 220 ms without one, a stripe
  sends all that it holds.
- The two quiet replicas speak as soon as any of the three is silent, slow, or has lost something. This is the one cost:
  when the speaker fails, a piece that is not urgent can take longer than 250 ms, by the time that noticing takes.
  `ReportingTest` holds that to 500 ms for a crash, a pause, a stalled disk and two kinds of cut link.

While a node is down, both survivors speak.

## What is left

| bytes a second | from |
|---|---|
| 19,000 | the speakers' totals: 3,900 a second, since each must leave within 250 ms |
| 6,700 | one replica's sightings and stays, and as much again from each of the others |
| 20,000 | urgent reports, from three replicas |
| about 21,000 | coverage: by estimate 12 bytes for each agent, window and replica |

The first two rows are from a replay of the trace through the folds, and the third is from the nodes' counters. The rest
was not measured apart: the quiet replicas' totals, testimony, resends, and the 5% of the time that stripes were unsteady.

Totals alone are 1.5%. Reaching 2% would also need coverage by squad, with anchors only for blockers, and quiet replicas
that drop what the speaker has had committed. The second makes a Clear depend on a protocol between the replicas, and was
not built.

The target is also harder than its comparison suggests: agents send 10 bytes an event, so 2% is 0.2 bytes an event.
