# Under `scope: fleet` the roster excused a `blind`

**Found by** an independent tester (a model).

**How it showed.** An agent with no kinds and `max_emit` 0 blocked while it was jammed, and its blind then counted for nothing.

**Cause.** `PositionTracker.isHidden` asked the roster whatever the scope. The oracle made the same mistake.

**Fix.** Under that scope only the blind's own concerns count.

**Test.** `OutdatedExcuseTest.underFleetScopeTheRosterExcusesNoBlind`, and the property tests, whose oracle now demands it.

**Cost.** None.
