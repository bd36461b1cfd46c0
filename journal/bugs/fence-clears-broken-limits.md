# Under a fence, an agent was Clear in windows in which it broke its limits

**Found by** an independent tester (a model).

**How it showed.** A refused change left its fence for some seconds. A region read Clear, and then Violation.

**Cause.** A fence holds breaches back, and not coverage.

**Fix.** An agent is Clear only up to its first breach that waits to be published.

**Test.** `ExplanationTest.anAgentIsNotClearInAWindowWhoseBreachAFenceHoldsBack`.

**Cost.** None.

**Options and wrong guesses.** Stopping all Clears at the fence would take back those that readers had seen before a fence in the past.
