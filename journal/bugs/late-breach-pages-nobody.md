# A breach in a lost agent's spool paged nobody

**Found by** an independent tester (a model).

**How it showed.** The Violation was merged into a closed incident within two minutes of it.

**Cause.** That path never renewed the incident.

**Fix.** One rule decides [what is news](../what-is-news.md), for open and closed incidents alike. The late episode fires and is then
resolved.

**Test.** `PagingTest.aLateBreachBesideAClosedOneIsPaged`.

**Cost.** None.
