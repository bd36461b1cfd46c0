# The doubt for a skipped number ended at the time of an old line

**Found by** an independent tester (a model).

**How it showed.** A feed lost an emission. Its next line was a fix from 1.5 s before, or an `alive` dated in seconds, and the zone was Clear.

**Cause.** Only an action was taken to be out of order.

**Fix.** The doubt runs until the next line comes, and at most 30 s past that line's time. If that falls short, a line that is behind its feed leaves the gap open, and an `end` takes the doubt up to the present.

**Test.** `SourcesTest.aSkippedNumberMayBeOfALaterTimeThanTheLineThatShowsIt` and `anEndThatIsDatedInSecondsLeavesTheDoubtForItsSkippedNumber`, seen to fail.

**Cost.** A skipped number in a backlog is doubt for 30 s more.
