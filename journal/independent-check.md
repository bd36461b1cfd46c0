# The independent check

A model wrote `blackbox/` from the specification and `docs/`, without reading the monitor's source.
[promises.md](../docs/promises.md) describes its seven faults and eleven checks.

## Runs

These are all the runs that were made. Nodes, agents and readers shared 16 cores of a 32-core AMD EPYC machine with other
work, at a load average of 14 to 75, so the waits are no benchmark.

| commit | options of `python3 -m blackbox` | events | checks | Violations timed | worst wait |
|---|---|---|---|---|---|
| `5d13aa7` | `--agents 600 --duration 180s` | 646,177 | all held | 204 | 355 ms, after the cut |
| `7a4d577` | `--seed 2 --start +60s` | 1,155,196 | all held | 555 | 96 ms, after the cut |
| `da84ac9` | `--seed 3 --agents 1500 --rate 10 --start +70s` | 3,358,965 | all held | 682 | 1,262 ms, after the kill |
| `6191ffe` | `--seed 4 --rate 10 --duration 180s` | 2,012,256 | all held | 364 | 404 ms, after the pause |
| `4393dd8`, after the last fix to the nodes and agents | the defaults | about 1,155,000 | all held | 554 | 21 ms |

In the third run `swarm` played its lines 4.2 s late at p99 and 5.3 s at worst. No timed Violation shows that, and
acknowledgements lagged so much only around the faults of several machines, which are not timed. The cause was not found.

## Does it notice?

`blackbox.selftest` corrupts a small right history in 21 ways, and each fails exactly the expected checks. The first
run's own history was corrupted too:

| corruption | failures |
|---|---|
| one of 646,177 stored events removed | 1 of `stored` |
| each Clear shown 1.5 s sooner, but not before its window's end | 1,740 of `early` |
| the first range left out of each Violation's `events` | 398 of `proved` |

The checker's rules agreed with every planted attack and near miss.

## Tests that were relaxed

The same model read these changes, and no other source.

| change | finding |
|---|---|
| The simulation excused every added place that a partial answer omitted | Too wide: it also excused a node that knew the place. It now excuses only one that has not heard of it. The omission itself remains, and `promises.md` states it |
| `RecordingTest` allowed a marker 900 ms, and now 650 ms | Within the specified 1 s |
| `DiskLosses` counts replacements, not placement versions | It excuses fewer runs than before |
| `Stopwatch` times a late Clear from the end of a second jam that may have caught its marker | It changes a figure, and no promise's check. It can hide a stall that such a jam overlaps, so earlier late waits do not compare |
| `ReportingTest` expects a hint at 99% of a budget, not 95% | Hints carry no promise |
| `bench` skips its starvation check on a back-dated run | Such a run has no live part. It skips the 5 s check too, so it says nothing of promise 4 |
