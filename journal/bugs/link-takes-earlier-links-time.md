# A relative link took the time of the link before it

**Found by** `ConsoleTest.eachRelativeLinkCountsFromItsOwnMoment`, in one of three runs.

**How it showed.** Two links with `at=-1m` asked for the very same millisecond.

**Cause,** from reading. The console keeps a relative time by its text, and forgets it at `hashchange`. That event comes after the address has changed, so a redraw in between used the old time.

**Fix.** The time is kept by the whole address.

**Test.** The same, unchanged. It meets the race only by chance.

**Cost.** None.
