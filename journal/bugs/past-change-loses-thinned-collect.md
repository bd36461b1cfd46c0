# A change that was dated in the past lost a collect that had been thinned out

**Found by** a reading of the code.

**How it showed.** In a scripted shard, three collects of one kind lay in one lookback. A change took back the last, and the middle one no longer
counted: a false Clear.

**Cause.** Three steps let the first and the last sighting of a lookback stand for the rest: a stripe's outbox, the archive's thinning, and the
check for facts that it already has.

**Fix.** The first still covers all time before the change. After it, only the latest sighting before the change can matter. So a fold keeps its squad's
latest of each kind at each site (`LatestSightings`), and reports them again when it is carried over a change. A site's windows from the change on wait
for a view of each squad that has heard of it. That holds for a squad that is far away or `off` too, whose old view would excuse it.

**Test.** `WithdrawnFactTest.aSightingThatWasThinnedOutCountsAgainWhenALaterOneIsTakenBack`, for each of the three steps, and the two tests after it.
On three real nodes the case was Clear before the fix. It is now a Violation, also with one node killed.

**Cost.** A snapshot holds about 8 bytes for each site and kind that its squad has seen within the lookback. Each change sends those once more.
While no replica of a squad is heard after a change, it blocks every site, as `folding`.

**Tried, and undone.** Thinning only what was decided. A shard that could decide nothing then kept two sightings of a kind for each site and window, and in
`DenseReplayTest` all three nodes ran out of memory. Reading the lookback back from the store would hold up every site's Clears for as long as that takes.

**After an upgrade.** A snapshot of 0.4.0 has no such list. For one lookback, a change that is already in force when a replica hears of it has the squad folded
anew (`SquadFold.lacksSightings`, in `UpgradeTest`).
