# After a change that was dated far back, a long budget's Violation waited for the whole history

**Found by** a reading of the code.

**How it showed.** In simulation, an hourly budget broke just after such a change. Its Violation came only when the squad's log had been folded again up to the older piece.
On three real nodes that shared two cores, with 23 million events, that took 8.3 and 8.0 s. The same run now takes 0.8 s.

**Cause.** The shard kept its totals and asked for the events. But a squad named only what its present fold had taken, and the sums of the lookback went with the fold that was dropped.

**Fix.** A fold that begins from nothing, or from an earlier snapshot, inherits from the one that it cannot use each long budget's sums and the numbers that they count. No change alters what an event adds to a place
that the mission had. Answers name those events as well as the folded ones, and folding one again undoes no sum. Snapshots carry the inheritance, so it outlasts a takeover or a second change.

**Test.** `TakeoverTest.aChangeThatIsDatedFarBackHoldsUpNoViolationOfALongBudget`, seen to fail. In `LongLookbackTest`, `aFoldFromTheStartAnswersByTheSumsOfTheOneThatWasDropped`
and the three tests after it.

**Cost.** The unusable snapshot is parsed once more. A snapshot has one more byte for each budget, and each agent's inherited ranges until they are folded.
A zone that the change itself adds has no totals, and is judged as the fold comes by.

**What failed.** At first only a fold from nothing inherited. That passed the test and not the real run: the history had only just come in, so an earlier snapshot was usable, and hours behind.

**Not built.** Answering from the store alone reads the whole lookback, which at the standard load is 10 million events an hour for each squad. Keeping the dropped fold alive
would fold live events twice, and a takeover would lose it.
