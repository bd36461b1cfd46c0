# A breach that came back showed its first episode, and its old note

**Found by** an independent tester (a model), in Chromium.

**How it showed.** The page had the first agents and events. After a second return the row still said acknowledged.

**Cause.** The incident kept its first verdict, and a breach that was still open was not renewed.

**Fix.** See [what is news](../what-is-news.md). News also makes its verdict the one that explains the incident.

**Test.** `ConsoleAttentionTest.aBreachThatHappensAgainAsksForANewNoteAndShowsItsNewEvents`;
`PagingTest.aNoteDoesNotCoverABreachThatComesBackASecondTime`.

**Cost.** None.
