# From the ledger to the operator

## The problem

Three consoles and an alert route cost about 0.2 cores in the HTTP threads of a cold 30 s run
([operator-cost.md](operator-cost.md)). We also feared that a Violation waited behind a window's Clears on its way to the reader.

## A Violation's path

Time stamps for each block with a Violation, on the node that wrote it first. Standard load with consoles, four cores a node, one
run each of about 185 blocks, both passed by the judge. Medians, with the 90th percentile in brackets, in ms.

| step | before | after |
|---|---|---|
| packing the block | 0.03 (0.11) | 0.02 (0.05) |
| until the reader's thread on the node runs | 0.34 (0.49) | 0.20 (0.34) |
| until the client has the line: Jetty, TLS and a wake-up | 0.54 (0.92) | 0.60 (1.06) |
| decoding, until the listener has the Violation | 0.21 (0.36) | 0.12 (0.23) |
| the whole | 1.20 (1.78) | 1.02 (1.70) |

**Nothing queued behind Clears.** The shard decides them in slices, so these blocks had at most about 200 records, and a Clear takes a byte.
The slowest few took 4 ms before and 10 ms after, mostly until the client's thread ran. It shares its cores with 6,000 agents.

Two things changed together. A feed has a platform thread, which is woken directly and cannot wait behind other requests, as a virtual
thread can. And the packed line is written and read without a JSON tree. With 900 agents on 8 cores, alternately, the whole took 2.36, 1.62
and 1.75 ms before, and 1.44, 1.57 and 1.45 ms after.

The floor is two wake-ups and one TLS record, which we put at 0.3 ms. What remains is mostly Jetty's write, which is some twenty calls deep
and runs a few dozen times a second. Writing from the shard's thread would save a wake-up, but cost that thread 0.4 ms a block. It was not built.

## The CPU: a miss

| standard load with consoles | HTTP threads, thousandths of a core | their wake-ups a second |
|---|---|---|
| before, two runs | 171, 186 | 317, 354 |
| brief records, verdicts without trees (under the profiler) | 191 | 367 |
| and the feed's own thread | 177 | 251 |

With 900 agents the last step alone gave 168, 149 and 157 before, and 134, 146 and 138 after.

In one pair of runs with 3,000 agents on 8 cores, consoles still took the cluster from 2.31 to 2.75 cores. The HTTP threads added 0.10, the
compiler 0.10, the shard 0.03 and the query and alert threads 0.02. The stripes added 0.11, which we cannot explain. Without consoles the
HTTP threads took 0.026 cores, and 0.045 in an earlier, overloaded run of the old code.

We guessed that the consoles' feed was the cost, since a run's feed had been 123 MB of JSON, and built `format=brief` before the profile was
in. By then the shard no longer repeated large Unknowns, and a run's feed was 7.8 MB. Brief, it is 1.4 MB, and 5,297 lines for 23,595
records. That spares the browser and its link, and the nodes nothing that we could measure.

The profile is flat. Of 768 samples in the HTTP threads, the feeds had 167, of which 93 were Jetty's writes. The rest belongs to about 430
requests and alerts, at 5 to 10 ms each in code that runs too seldom to be compiled. A fleet a seventh of the size costs four fifths as much.
So the cost follows the number of requests, and not the bytes. In 30 s they were:

| request | count |
|---|---|
| alerts to the webhook | 134 |
| incidents | 84 |
| attention, and the nodes' reports for it | 23, 69 |
| members copying deliveries, and checking nodes | about 60, 21 |
| time, situation | 30, 12 |

The next step is to push incidents and health down the console's one stream, and to carry the nodes' reports and deliveries on their own links.
Longer pauses would be simpler, but each saves only about 0.01 cores and makes the page staler. Keeping incidents costs the three nodes 0.013 cores, so it
was left alone.

## `check`

Reading and judging run on a thread each, and took about 7 s each for 4.1 million lines. With one JSON parser for all lines (7d886198), parsing
fell from 454 samples to 245. But `check` took 8.4, 8.5 and 9.3 s against 8.8, 9.2 and 9.2 s, alternately on 8 cores, so it was taken out again.
A third of the judging thread goes to storing events that the other core has just made. Encoding them on the reading thread, together with
the shared parser, should shorten both; that was not built. The parallel collector changed nothing. The first compiler alone, and a node's
compiler options, were slower in one run each on a busy machine.
