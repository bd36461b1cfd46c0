# One long stay halted every node, and again at each start

**Found by** an independent tester (a model).

**How it showed.** A robot parked in a cell with `at_most: 0` returned after 150 days, with windows of 1 s. All three nodes
ran out of memory. Likewise 4,000 old collects for 2,000 sites with `within: 24h` held up live Violations for 31 s.

**Cause.** `BreachFinder.judge` took each changed window by itself, and kept a proof for each: 13 million in one log entry.

**Fix.** Each rule says how far a window's finding stays exactly the same (`PlaceState.alikeTo`), and the run is judged once.
The records are those of before, so the log of 0.4.0 is replayed this way too.

**Test.** `LongSpanTest` counts the bytes that one step allocates, at 3 and 30 days, and compares runs with single windows on
random input. The stay is now a Violation after 0.4 s, and the backlog holds a live one for at most 69 ms. A cluster that
0.4.0 had stalled this way started and gave the Violation.

**Cost.** None seen. Windows that have left memory are still recalled 128 at a time, or a lookback at a time.
