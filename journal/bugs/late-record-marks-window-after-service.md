# A late record marked a right Clear just after a lost agent's service

**Found by** the simulation (`--restores 1`, seed 1077001007), once its check asked which late piece a `too_close` mark rests on.

**How it showed.** A cell was Clear just after an agent was declared lost. Its spool was found, with a last fix within a clock error of that end, and a late fix from
two seconds before. The Clear was marked `too_close`, and paged. Without the late fix it stayed as it was.

**Cause.** A late piece has the windows within twice the rounded clock error judged again, by all facts. The timely fix is rounded past the end of service.

**Fix.** When a cell's Clears are judged again, a possible stay that passes its agent's end of service by no more than the clock's error ends there (`TolerantCell.clearsTooClose`).
A fix that is stamped after that end reaches further, and still marks.

**Test.** `NeedlessMarkTest`, seen to fail. It was not run on real processes.

**Cost.** None.

**Not chosen.** To end such stays for undecided windows too. It would remove the [difference between orders](found-spool-too-close-to-clear.md), but the shard cannot tell such a stay from
the way to a fix just after the end, and there the answer should stay Unknown.
