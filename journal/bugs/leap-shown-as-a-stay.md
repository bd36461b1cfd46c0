# A leap that contradicted a Clear was shown as "was there"

**Found by** an independent tester (a model), in Chromium.

**Cause.** `explain` marked the offending fix only for a `limits` verdict. For a contradicted Clear it listed the same events unmarked, and the console showed the first.

**Fix.** It marks the leap of each `limits` record that contradicts the Clear. Guessing in the console from `contradicted_by` would not have said which fix it was.

**Test.** `ConsoleTruthTest`, which failed first.
