# A late record marks a right Clear just after a lost agent's service (open)

**Found by** the simulation (`--restores 1`, seed 1077001007), once its check asked which late piece a `too_close` mark rests on.

**How it shows.** A cell is Clear just after an agent was declared lost. Its spool is found, with a last fix within a clock error of that end, and a late fix from
two seconds before. The Clear is marked `too_close`, and pages. Without the late fix it stays as it is.

**Cause.** A late piece has the windows within twice the rounded clock error judged again, by all facts. The timely fix is rounded past the end of service.

**Fix.** None was tried. It errs towards doubt. Ending a cell's close calls with the service would remove it, and the [difference between orders](found-spool-too-close-to-clear.md) too.

**Test.** `NeedlessMarkTest` is expected to fail. It was not run on real processes.
