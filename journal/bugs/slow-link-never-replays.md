# A backlog was never sent where a round trip took over 2 s

**Found by** an independent tester (a model).

**How it showed.** Live events passed a link with a round trip of 2.4 s, and those of an earlier jam never did.

**Cause.** A burst waits until no pong is awaited, and an unanswered ping was repeated after 2 s.

**Fix.** The repeat waits one and a half round trips.

**Test.** `LongBacklogTest.aBacklogIsSentWhereARoundTripTakesLongerThanAProbe`.
