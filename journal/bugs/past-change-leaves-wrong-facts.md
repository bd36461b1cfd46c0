# A change dated in the past left facts of the old version (K17)

**Found by** an independent tester (a model).

**How it showed.** A collect named `quay` before that was a site, and so counted for `depot`. `quay` was then added from an earlier time, and `depot`
became a Violation.

**Cause.** The squad was folded anew, but the shard kept what had been reported.

**Fix.** Sightings and breaches of limits say which version made them, and the shard drops those that a later change applies to: see
[hindsight](../hindsight.md). That covers a replica that hears of a change late, too. A fold now decides whether to start anew by its latest time, and
not by its last event's.

**Test.** `WithdrawnFactTest.aChangeThatIsDatedEarlierTakesBackASightingByNearness` and `andABreachOfTheLimitsThatItReplaces`.

**Cost.** One byte in each sighting and breach.

**Options and wrong guesses.** A version on the whole report is not enough, since an outbox joins facts across a change. Doubts of the old version
stay; they can only leave an Unknown.
