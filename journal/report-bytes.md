# Bytes into the mission tier

The target is 2% of the bytes from agents: about 25 KB a second at the standard load. **It is missed**, at 4.9%
(`./jigsaw bench --duration 120s`, three nodes on one machine, data in memory, judged). At ten times the fleet it is 9.4%
([scale.md](scale.md)).

## The problem

All three replicas reported every change of partial state every 150 ms, with absolute times and numbers.

## What changed

| step | share in the middle of a run |
|---|---|
| one replica speaks; continuations wait; reports are written as differences | 14% (1,000 agents); 72 KB a second urgent |
| zones are hot less often; repeated sightings are not urgent | 10.6%; 20 KB a second urgent |
| the speaker vouches for the others; urgent reports leave twice; shorter headers; fewer replicas testify | 4.8%; 14 KB a second urgent |

**One replica speaks.** The other two hold back what is not urgent.

**Continuations wait.** A longer stay, or a sighting of a kind that already counts, waits for the squad's next coverage.

**The speaker vouches.** The quiet replicas used to send all they held every 10 s. Now they leave out about 3,500 facts a
second, and all their coverage. A vouch costs bytes between the replicas instead: each agent's ranges, once in 10 s.

**Urgent reports leave twice.** The replica that received a batch learns that it is durable from a peer that has already
reported it, so its own report could never be first. One report would do, but the faster of two syncs sets the wait.

## What the counters showed

A whole one-minute run had always been twice as high as its middle, and nobody knew why. With a counter for each kind it
came to 11.6% after the last step above:

| | share | cause |
|---|---|---|
| coverage in the first 12 s | about 4% | An agent that had been `off` counted as overdue until its first marker, and was reported four times a second. Fixed |
| the lead-in | 2.3% | Each stripe's first report is resent until a leader is elected, and agents sign their past windows. `bench` now counts from the live part, as it does for CPU, and prints this total beside it |

We had guessed that testimony was a large part of what was not accounted for. It is 0.1%, though that was first measured
after fewer replicas were asked.

## Why the promises still hold

The design says that whatever could complete a violation leaves each tier within 250 ms, hints or no hints, and that
coverage never overtakes its state.

- Coverage waits in the same outbox as the facts, and leaves after them.
- A fold's facts follow from the events and markers that it has folded, and more evidence proves at least as much. So a
  quiet replica may leave out its facts if the speaker has folded all that it has, and has had the result committed.
- A shard can lose what it has committed, by a restore from backup. The quiet replica's next report therefore names the
  speaker's position, and a shard that lacks it refuses the stream. The facts are forgotten only once that report is
  committed, so from then on the replica's own position depends on the speaker's.
- A repeat sighting waits only if an earlier one still counts 15 s after it, so it can complete nothing.
- A longer stay can complete a crowd only with entries, which never wait. From those the shard sees that a crowd is
  possible, calls the cell hot, and gets the stays at once (`ContinuationTest`).
- With no hints, nothing is a continuation. The leader repeats them every 100 ms. After 220 ms without one, a speaker
  sends all the facts that it holds.
- The two quiet replicas speak as soon as any of the three is silent, slow, or has lost something. This is the one cost:
  when the speaker fails, a piece that is not urgent can take longer than 250 ms, by the time that noticing takes.
  `ReportingTest` holds that to 500 ms for a crash, a pause, a stalled disk and two kinds of cut link. If only the
  speaker's way to a shard is slow, and acknowledgements still come, the others wait for up to 1 s.

The simulation did not notice a patch that made quiet replicas drop their facts unasked, in 3,000 seeds: the speaker had
nearly always sent them. So `COVERAGE_FOLLOWS_STATE` now checks each report that seals an emission against the totals that
its sender has sent or relied on. It catches that patch at seed 8. It does not check sightings or stays. About one seed
in six has a report that relies on a vouch.

## What is left

| share | from |
|---|---|
| 2.7% | batches: about 5,000 facts a second, most of them totals, since each must leave within 250 ms |
| 1.3% | urgent reports, from two replicas |
| 0.7% | the speakers' coverage: 15 bytes for each agent and window ([coverage.md](coverage.md)) |
| 0.1% | testimony |

Urgent reports and coverage alone are 2%. The first keep the waits short, and the second keeps `missing` exact.

**Not built: holding back totals in cold zones.** A squad could keep a total while it is a small share of what the squad
has already reported, as the shard then knows the true sum to within that share. By estimate that saves 1.2 points. It
needs a second kind of hint, and would still miss the target.

The target is also harder than its comparison suggests: agents send 10 bytes an event, so 2% is 0.2 bytes an event.
