# An old fix was repeated though an undated one was newer

**Found by** [the agent's property test](../whole-agent-test.md), seeds 839108 and 907290.

**How it showed.** A robot drove 150 m while its fixes could not be dated, and then stood. Its signs of life put it back where it had been, and its next fix broke `max_speed`.

**Cause.** The blind for an undated fix begins at the earliest time that it can have. A dated event from within that span follows it in the log, and so seemed to be the last place.

**Fix.** A sign of life repeats no fix from before the end of such a blind. The position stays in doubt until the next fix.

**Test.** `DatingTest.aDatedFixIsNotRepeatedIfAnUndatedOneMayBeNewer`.

**Cost.** None for a robot whose fixes are dated.

**Limit.** The blind's end is kept in memory. A restart between the dated event and the first sign of life forgets it.
