# A date without dashes was read as 1976

**Found by** an independent tester (a model): `reports/compact_date_is_read_as_1976`, `suspects/compact_date_starts_permit_at_once`, `suspects/compact_date_in_lose_gives_false_clear`, `suspects/compact_date_in_revoke_marks_all_clears`, `suspects/import_from_compact_date_lifts_old_doubt`.

**How it showed.** Hours never applied, tomorrow's permit began today, and orders that cannot be undone reached back fifty years.

**Cause.** Two callers had guards of their own, which ended in 1973, and the others had none.

**Fix.** `Times.parse` refuses digits that read as a date of this century, or as epoch seconds. Orders, permits and hours refuse every number of under 13 digits but 0.

**Test.** `CompactDatesTest`, `OneChangeOfMissionTest`.

**Cost.** Times before September 2001 need RFC 3339 there.

**Options and wrong guesses.** Such a date has no zone, so it cannot be read rightly. A robot with an unset clock, or a trial, counts from 0 and passes 20270109 after five hours; so a robot's numbers are not checked, and a trace's only at 12 and 14 digits.
