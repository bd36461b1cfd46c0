# A reader that resumes misses some Unknowns, or their ends

**Open**, in two forms. In both, the cursor does not say all that its reader was shown.

| test | tried and undone | result |
|---|---|---|
| `ShownProofsTest` | The cursor lists every outstanding proof | The test passes. But each record carries the cursor, which has 192 characters at 8 proofs, 11,346 at 500 and 70,919 at 3,000. A node refuses a request of over 64 KiB, so that reader could not resume at all. The test that bounds its length fails |
| `OwedEndingsTest` | A confined reader gets the end of each window that was overdue at its cursor, as other readers do | The test passes, and `soIsOneFromBeforeItsCursorUnlessThatCouldLeak` fails: it is told of others' places that never awaited its agent |

A fix for both would read the feed again from before the cursor, to learn what was shown. That was not built.
