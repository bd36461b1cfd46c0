# A webhook that was narrowed and then removed still got `resolved`

**Found by** an independent tester (a model).

**Cause.** A home that a route has left keeps its address, to end its alerts. That home had no such route any more, so the removal did not fit there.

**Fix.** A removal also forgets those kept addresses.

**Test.** `RegionalPagingTest.butNoMoreOnceItIsRemoved`.
