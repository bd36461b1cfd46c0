# A webhook was told `acknowledged` when nobody had

**Found by** an independent tester (a model).

**How it showed.** A breach came back within the hold.

**Cause.** The state of an earlier episode was inferred from the incident's present one.

**Fix.** An earlier episode is `resolved` if a Clear followed it. Otherwise it ends with the incident.

**Test.** `PagingTest.aBreachThatReturnsWithinTheHoldIsNeverCalledAcknowledged`.

**Cost.** Several episodes of one incident may fire at once.
