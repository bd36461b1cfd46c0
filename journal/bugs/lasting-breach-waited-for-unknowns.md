# A lasting breach waited for other places' Unknowns

During `cluster add-region` with 6,000 agents, the old nodes showed a breach's next window 14.8 s late, while they showed new breaches sooner.

**Cause.** A breach that carries on needs no new fact, so only its place's turn in the `WorkQueue` judged the next window. After the split, markers were late and most places had an Unknown to give. One round then took about 20 s, where it must take under half a window.

**Fix.** A place with an unsettled Violation is judged out of turn. Its other tasks keep their turn, and slices are as long as before.

**Test.** `LastingBreachTest`. The runs are in [adding a region](../adding-a-region.md#where-the-time-goes).
