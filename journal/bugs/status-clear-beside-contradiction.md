# `status` read CLEAR beside a contradicted Clear

**Found by** an independent tester (a model), in Chromium.

**How it showed.** The console said Contradicted.

**Cause.** `Overview` looked only at the latest window.

**Fix.** A place with an open contradiction counts as contradicted there too.

**Test.** `ConsoleAttentionTest.aBreachThatBeganAndEndedInAJamIsToldUntilItIsAcknowledged`; `OverviewTest`.

**Cost.** None.
