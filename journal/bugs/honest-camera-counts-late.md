# An honest camera got doubt for pictures that it had reported

**Found by** an independent tester (a model).

**Cause.** A picture that is reported before it is counted is remembered for two totals. The agent asks in two forms, so two totals could come within a millisecond.

**Fix.** The same total within 100 ms is one total.

**Test.** `PictureCountsTest`, seen to fail.

**Cost.** None.
