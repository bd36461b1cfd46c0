# Names, folders and code that was written twice

A review of 0.2.0 found the layers sound and the code hard to enter: over twenty modules side by side, a `squad` package that had
grown to 71 files, fifty repeated class names, and words of its own such as docket, tidings and testimony. None of this was to change
behaviour, so the test of each step was the simulation's fingerprint, a hash of every step's time and every message.

## Fingerprints

Sixty runs: twelve seeds (0, 2 ... 10 and 1,000,000,001, 1,000,000,003 ... 011) of each of the five kinds of run.

| step | before | after | fingerprints that differ |
|---|---|---|---|
| framing once, group commit once | `16dd7b5` | `1a338b7` | 0 of 60 |
| one set of ranges, `ClusterTime`, `PageLimits`, rule types as services | `27f3893`'s parent | `803f127` | 0 of 60 |
| folders, packages and names | `e185b6d` | `6e5a8e4` | 0 of 60 |

Speed was not timed for these steps. Equal fingerprints show that the same tasks and messages run, but not what each costs.

## The renaming

It was one script, run on the newest commit, since other changes went on meanwhile. It replaced words in names and comments but not in
strings, so files, metrics and JSON kept their names. The compiler's own analysis said which declarations had to become public.

- **The review proposed *aggregator* for `Folder`.** The specification already uses that word for a replica, so it is `Reducer`.
- **It proposed *proof request* for an inquiry.** A proof is what `jigsaw prove` makes, so it is `EventRequest`.
- **`edition` could not become `version`.** A mission has both: the version that its file states, and the number of changes since the
  start. The second is now `changeNumber`.
- **`Nudge`, `vouchSteady`, doubt and the roll call stay.** They are a documented frame, a public method, and words that users read.
- **`agent/` and `client/` stay at the top.** `onboard/agent` and `tools/client` read better, but Maven takes `-pl agent,client` as
  paths, and users are told to type that.
- **Splitting costs privacy.** The parts of a stripe share mutable state, which was package-private and is now public in
  `squad.state`. The packages of `squad` also use each other in cycles. Only `server` and tests may use the module at all.

## Group commit

The store, the spool and the Raft log each shared a sync among waiters, in slightly different orders. The first merge changed 8 of the
60 fingerprints. The first guess was the extra task after a failed sync; removing it changed nothing. The cause was the spool's
compaction, which had followed the sync in the same task of the worker and now had a task of its own. `Commit.afterwards` restores that.

## Logback

Time to the first log line in a new JVM, on one core of a shared virtual machine; medians of seven alternating runs.

| | ms | `slf4j-simple` in the same runs |
|---|---|---|
| Logback, configured in code, with `PatternLayout` | 652 | 336 |
| with a layout of twenty lines in its place | 394 | 333 |

So a node starts about 60 ms later, out of several seconds; whole starts were too noisy to show it. `status` and `mission check` make
no logger, and load no class of Logback. A configuration file was not tried, as it uses `PatternLayout` too. The simulation and the
Kafka peer keep `slf4j-simple`.

## Duplicates

A search for repeated lines found 346 pairs, 337 of them alike only in shape, such as option declarations. Of the rest, one function of
the benchmark reports was merged. The others are fields of records, MicroRaft's builders, test set-up and a five-line helper of two
fault injectors. The real repeats had to be found by reading: framing, group commit, two records of ranges and two enums of logs.

## Speed, before and after

`16dd7b5` against `6e5a8e4`, which also differ by some fixes: alternating runs of 15 s at the standard load, seeds 2831 to 2833, on 16 cores of a
busy machine. The judge passed all six. No difference shows beyond the noise.

| | before | after |
|---|---|---|
| live p99, ms | 51, 51, 160 | 52, 59, 35 |
| median, ms | 13.2, 10.0, 22.5 | 8.9, 10.6, 9.1 |
| cores | 3.66, 3.39, 4.40 | 3.51, 3.22, 3.37 |
