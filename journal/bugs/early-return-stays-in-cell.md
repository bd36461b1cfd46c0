# An agent that came back early from `off` still counted in its cell

**Found by** an independent tester (a model).

**How it showed.** It had flown 350 m out, and one other agent made the cell a Violation.

**Cause.** Stays merged by union, so what an `off` had promised could never shrink.

**Fix.** A `Stay` says which part rests on an `off` alone. That part belongs to the stay's last event, and is dropped when it joins a stay with a
later one. Windows that were proved ahead are judged again. The same holds for near stays. See [hindsight](../hindsight.md).

**Test.** `WithdrawnFactTest.anEarlyReturnEndsTheStayThatTheOffPromised` and `aReplicaThatFoldsAnewDoesNotBringThatStayBack`. The oracle now ends an
`off` at the next event.

**Cost.** A few bytes in such stays. An `off` that was reported before the upgrade keeps the old behaviour until it is over. A Violation that was
given before the return arrived stays.

**Options and wrong guesses.** A separate fact that cancels the promise depends on order: urgent facts overtake it, and the promise has by then been
joined with later stays.
