# A contradicted Clear had no `limits` record

**Found by** an independent tester (a model).

**How it showed.** A retired agent's next event, dated after `ends`, proved a stay. The Clear was marked, and nothing named the agent.

**Cause.** A breach after the last window was dropped.

**Fix.** It is kept, and shown in the last window if it contradicts a Clear.

**Test.** `ExplanationTest.evenIfThatBreachIsDatedAfterTheMission`.

**Cost.** None.

A fix from before `starts` had [the same effect](early-fix-contradiction-unnamed.md).
