# `import` took the wrong day or hour

**Found by** an independent tester (a model). Release 0.6.0 has it.

**How it showed.** A trespass within a zone's hours was Clear. `Date` was `2026-07-05 00:00:00`, as databases write a day, and afternoon rows went to the day before.
A dummy day in `Time`, a column `AM/PM`, and a zone in a heading or a title were each passed over.

**Cause.** A date with a time was always taken for a second clock, and the nearest moment was chosen. Nothing compared the table's other words on time with the time that was read.

**Fix.** `TimeColumns` holds all of them, and asks where they disagree. A column whose time of day never moves is no clock.

A second tester broke the first version. A heading's zone beat `--time-zone`, and was half read from `GMT/BST` or `UTC + 2`: a new false Clear. Now it counts only if nothing follows it, and a conflict is a question.
A chosen local date also moved a time that had its own zone, and a row of units below the header let `rad N` and `Fuss` through.

**Test.** `SavedTracksTest`: 22 of its first 26 cases failed before. It also has the tables that were refused without need: a decimal comma in seconds, units in brackets or below the header, `nan`, and AIS's 91, 181.

**Left.** `T24:00:00Z` in an option, and `heights` as JSON within a string, are still refused, each with the form that works.
