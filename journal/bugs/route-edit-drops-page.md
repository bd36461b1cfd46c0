# Editing a route dropped a page that was being retried

**Found by** an independent tester (a model).

**How it showed.** `alerts add` was given again during an outage of the receiver, and a breach that had closed was never delivered.

**Cause.** The edit reset the time before which closed incidents are not sent.

**Fix.** Earlier versions of a route are kept (`RouteHistory`). A closed incident is owed if one of them carried it and none delivered it,
also when the URL was corrected.

**Test.** `PagingTest.anEditedRouteIsOwedWhatWasUndeliveredAndNoOtherHistory`.

**Cost.** One small setting for each edit.

**Options and wrong guesses.** Keeping the first time would send all history to a new URL, or of a newly included rule.
