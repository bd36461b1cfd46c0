# Hours from 24:00 began a day early

**Found by** an independent tester (a model): `reports/hours_from_24_00_begin_a_day_early`.

**How it showed.** Saturday from 24:00 to 02:00 covered Saturday's first two hours.

**Cause.** 24:00 became 00:00, which is right only for `to`.

**Fix.** The days move on by one. A `zone` beside RFC 3339 times, which was ignored, is refused.

**Test.** `OneChangeOfMissionTest`.

**Cost.** A running mission keeps the old reading until its files are applied again.

**Options and wrong guesses.** To refuse it would do no harm, but it has only one meaning.
