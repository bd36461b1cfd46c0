# Why seeds of `--arrivals 1` still fail

Of 3,000 new seeds before 0.5.0, 1,000 of them with a tolerance, five failed. These are they and some earlier ones. A seed may repeat only on its own build. No check was loosened for them.

| seeds | what happens | whose fault |
|---|---|---|
| 930000737, 930000848, 940001780, 940001818, 1940000984 | No offender is named, or a wrong one | by their messages, [the open bug](bugs/offence-among-late-records.md). Only the first was traced |
| 930000457 | An added place marks an old Clear | [an open bug](bugs/added-place-marks-an-old-clear.md) |
| 77004639 | One schedule retires an agent before the amendment that would raise its speed. At 3 m/s its late emission with no fix reaches a zone, and at 2 it does not | the check's: it compares two missions |
| 1940000717 | A zone is too close in one order and Clear in another. The close call needs emissions of an agent that broke its limits, but the record names only the run's first pieces | the check's: it excuses only an offender that is named |
| 1940000650 | A retired agent works on in a cell, and sends a late fix. A Clear is marked `too_close`, which names only the honest agent there | the mark errs towards doubt. The check finds no reason for it among the named agents; not traced further |
