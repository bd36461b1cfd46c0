# A lookback of over 31 days missed a stray

An independent tester (a model) found it, with `suspects/long_lookback_misses_strays_collects`.

**Cause.** The owner of an added place listed the hours whose notices it needed, and the list stopped after a month.

**Fix.** It tests for a range of hours, with no end (`BorderNames.isOfExcursionsSince`).

**Test.** `RegionsAsOneTest`.

**Cost and options.** None.
