# `incidents` said that a six-hour doubt was over

**Found by** an independent tester (a model).

**How it showed.** "In doubt until" was always in the past.

**Cause.** It printed the incident's last window.

**Fix.** The incident keeps each gap's latest `until`, and the command and the console show that.

**Test.** `GroupingTest.lostEvidenceSaysUntilWhenItsDoubtLasts`.

**Cost.** None.
