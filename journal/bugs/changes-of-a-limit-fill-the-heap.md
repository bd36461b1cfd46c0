# Changes of a limit filled every heap

**Found by.** An independent tester (a model).

**How it showed.** `sizes/changes_of_a_limit_fill_the_heap`: with 900 cells, the 33rd order took 54 s.

**Cause.** A changed place stays in the mission beside its successor. `Places` made its grid finer by their count, and entered each in every square that it covers, so the grid grew with the square of the orders. Each entry copied its square.

**Fix.** The grid goes by the different shapes, has a bound on its entries, and is filled in two passes. Equal shapes are compiled once.

**Test.** `LongHistoryTest.aChangeOfALimitAddsLittleForEachPlace`.

**Cost.** None was seen. Each change still adds a place and its decider for good, which is a known issue.

**Options and wrong guesses.** To drop ended places is the whole cure, but facts, ledgers and archives name a place by its index, and a late record may still decide an ended one. Leaving them out of the grid fails for that reason too.

**An attempt at the rest.** A replaced place takes about 3.7 KB, mostly in the empty sets and maps of its decider, which saves as 63 bytes. So a trial kept each decider that had settled its last window as those bytes, and woke it on any use.

| 900 cells, 60 orders; one run each on busy cores | live heap, MB | one decision, ms |
|---|---|---|
| as it is | 216 | 324 |
| with sleeping deciders | 58 | 599 |

It was not kept. Each window's tasks and each order go through all places, and so wake them all: the peak stayed, and 0.3 GB became garbage. The heap also still grew by 0.7 KB a place, in the mission and its shapes.
A cure needs every such pass to know which ended places it may skip, and one that skips wrongly loses a mark on a Clear.
