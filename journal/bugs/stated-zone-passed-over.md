# `import` passed over a zone that the table stated

**Found by** an independent tester (a model), with hand-typed tables. Each gave a false Clear for a rule with hours.

**How it showed.** With `--time-zone Europe/London`, these were an hour off: `utc_time`, `Date (UTC),Time`, and a column `timezone` of `UTC`. A column `offset` of `+02:00` was left out. `Date (local),Time (UTC)` was a day off.
Two of them were regressions: 0.6.0 did not know those headings, and refused them.

**Cause.** Three places looked for a zone, each in its own way, and only the first row was compared. The check of left-out columns took UTC for "no correction", whatever the option said.

**Fix.** `StatedZones` gathers every zone that a table names, and each must give every row the same time. Leads from the same report are fixed too: one `date` with times that pass midnight, seconds from GPS's epoch,
`13:00 AM`, and NMEA's degrees and minutes near 0, 0.

**Test.** `SavedTracksTest`.

**Wrong guess.** That `gps` in the time's heading is enough to ask about the epoch. A time of day takes its number from another column, and an earlier test showed the needless question.

**What the tester found in the fix.** `+0200`, `2` and `CEST` were still passed over, and `time_utc` beside `utc_offset` was refused under every option. A zone that is not understood now counts as "not UTC", and a time's own heading settles its zone.
Midnight was first told from the sorted track, which refused an honest file with its newest row first. It is now told from one row to the next.

A second tester found that this refused a `tz` of 0.35, a `timezone` of `NA` and an `offset` of -1250. That fix listed what a zone looks like, and a third tester showed what the list lacked:
Windows' names, `cest`, `+2h`. It now lists what is harmless instead. `Time (not UTC)` had been read as UTC, and a zone's name or a bare offset in a heading or a title was passed over. Twelve rows of `SavedTracksTest` failed before that fix.
That at first took any zone's name in a title, or beside `UTC`, for the times' zone, and `time_est` too, as the same tester showed.

**What stayed in 0.7.0.** Letters such as `CEST`, or a bare count such as `2`, were held only against UTC. Headings such as `Time Europe/Berlin` did not stop a wrong `--time-zone UTC`.

**The last fix** lists no shapes of headings: see [what files say](../what-files-say.md). `WhatTablesSayTest` puts each zone's word in each position, against each option.
