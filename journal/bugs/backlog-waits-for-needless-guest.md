# A backlog's Violation waited for a guest that it did not need

**Wrong answer.** A budget's proof asks for the events of the first lookback that breaks it. If that needs a guest who is cut off, the leader asks about another. That failed for a backlog: one request stood for a run of
windows, and after 64 windows the totals that show the other lookback had left memory. The window stayed Unknown until the cut healed.

**Fix.** A request that names guests is for one window, and its other lookbacks are noted while the totals are at hand (`SpareRequests`).

**Test.** `BorderSchedulesTest.aBacklogsViolationDoesNotWaitForAGuestWhoseEarlierTotalItCanDoWithout`.
