# A note on one broken limit muted all the agent's next ones

**Found by** an independent tester (a model).

**How it showed.** After a glitch was acknowledged, a forbidden kind was collected for 20 s with no page and no open incident.

**Cause.** No `limits` record was ever news.

**Fix.** Another limit pages, and any new window ends the cover of a note. So does a Clear that is newly put in question, for `lost`. See
[what is news](../what-is-news.md).

**Test.** `PagingTest.aNoteOnAnAgentsLimitsCoversNothingThatItDoesLater` and `aNoteOnLostEvidenceDoesNotCoverAClearThatIsMarkedLater`.

**Cost.** An agent that goes on breaking a limit pages once more after each note.
