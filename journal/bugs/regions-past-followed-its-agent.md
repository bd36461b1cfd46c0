# A region's past changed when an agent left it

An independent tester (a model) found it. With `region=north`, a roll-up went from Violation to Clear once the offender had moved south.

**Cause.** A reader's scope went by each agent's latest row.

**Fix.** Windows of `limits` go by the row of their time (`Focus.partsOf`). A region keeps each place that its agents' bounds have ever touched.

**Test.** `ConfinedSightTest`.

**Cost and options.** `status --region` lists a place that is no longer in reach. A place still enters a region with its whole past when a bound widens or a nearer agent is added, but [none leaves](region-rollup-left-out-its-agents-breach.md).
