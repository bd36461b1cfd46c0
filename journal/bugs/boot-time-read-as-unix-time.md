# Microseconds since a boot were read as Unix seconds

**Found by** an independent tester (a model): `specs/time_since_boot_is_read_as_2008`.

**How it showed.** A minute's flight lasted from 2008 to 2009, and missed the day when its yard was closed.

**Cause.** A number's unit was whichever put it between 1990 and 2100.

**Fix.** `TrackTimes.requireUnixTimes` asks if the heading names another unit or a boot, if nearly all steps would be over an hour, or if all numbers read as dates.

**Test.** `OneChangeOfTracksTest`.

**Cost.** A table with a row every few hours needs `--column time=HEADING:s`.

**Options and wrong guesses.** Real tracks of 2008 have the same numbers, so a later first year would refuse them. Always asking would stop documented use. This remains a guess: a log of under four rows, or of over 256 a second, under a bare `timestamp` passes.
