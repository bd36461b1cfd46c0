# A breach that ended unseen left the page "All clear"

**Found by** an independent tester (a model), in Chromium.

**How it showed.** On a generated fleet 22 of 33 breaches closed with no note, one in the millisecond that it was found.

**Cause.** Displays asked only for open incidents.

**Fix.** `IncidentAcknowledgements.isPending` also holds for a breach with no note. The console, `status`, `incidents --pending` and
`jigsaw_all_clear` go by it.

**Test.** `ConsoleAttentionTest.aBreachThatBeganAndEndedInAJamIsToldUntilItIsAcknowledged`, on real nodes with a webhook; `OverviewTest`.

**Cost.** Every breach needs a note, those from before the upgrade too.

**Options and wrong guesses.** The `answer` of a Clear window stays `clear`: it is true, and programs read it. `all_clear` and the first
line of `status` carry the rest.
